# The compaction of a large partition restarted with each leader

- **Found by** the developers.
- **How it showed.** If one read of a partition's clean records took longer than each of its leaders lasted, no pass completed.
- **Cause.** The key table and the marks are only in memory, and progress was recorded only at the end of a pass.
- **Fix.** At most every 2 s, a pass records in the metadata the end of its new records, its limit for tombstones, and the offset below which the clean objects are compared and rewritten. The next pass takes
  no more new records and no higher limit, and skips those objects. Records only disappear, so the recorded statement stays true, and a tombstone still becomes clean only after all records before it were compared with it.
- **Tests.** `RemoteHistoryIssuesTest.compactsALargePartitionBetweenFrequentLeaderChanges`, with objects of 64 KiB. `CompactionTest.keepsExactlyTheLatestRecordsWhilePassesAreResumed` checks the result with tombstones.
- **Cost.** One metadata record for each object of a long pass, and a new record type and field in version 3 of the metadata.
- **What remains.** One leader must last for the read of the new records and the rewriting of one object, and for all but the last round if the keys need several tables. The former test had all records in one object,
  and stays an expected failure as `compactsAnObjectWhoseReadOutlastsEveryLeader`.
