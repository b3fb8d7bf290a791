# A search by time for a local record waited for the store

**Found by** an independent tester (a model) of the remote tier, in a store outage. A read of the same record by offset succeeded.

**Cause.** A page that lists both evicted and local segments has the maximum timestamp of both, so the search had to load it.

**Fix.** When a replica compares its segments with their entries, it keeps the maximum timestamp below each segment. A search for a later time starts at the local log.

**Test.** `UnreadablePageTest.findsTheTimestampOfALocalRecordDuringAStoreOutage`.

**Cost.** 8 bytes per local segment.

**After a restart.** A broker that started during the outage had not seen the page. So a log also keeps the maximum timestamp of the segments that it has removed, in version 3 of the checkpoint.
`findsTheTimestampOfALocalRecordAfterARestartDuringAStoreOutage` was an expected failure.

**Remains.** A log that was rebuilt from the remote end, or that an earlier release has evicted from, does not know that maximum, so its search waits if it starts during the outage. A search for a record that only other replicas have on disk waits too.
