# The compaction of a large partition restarts with each leader (open)

- **Found by** the developers.
- **How it shows.** If one read of a partition's clean records takes longer than each of its leaders lasts, no pass completes.
- **Cause.** The key table and the marks are only in memory, and progress is recorded only at the end of a pass.
- **Why it is not fixed.** No fix was built. The metadata would have to record the key window of a running pass and how far the earlier records have been compared with it, and the rules for expiring tombstones
  would have to hold across such a resumption.
- **Test.** `RemoteHistoryIssuesTest.compactsALargePartitionBetweenFrequentLeaderChanges` is expected to fail.
