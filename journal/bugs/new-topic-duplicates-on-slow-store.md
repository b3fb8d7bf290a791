# A new topic's first records were stored twice on a slow store

- **Found by** an independent tester (a model) of the latest fixes.
- **How it showed.** With 1 s per store call and no error, a new topic's 60 records from a default librdkafka producer were stored 78 and 62 times, out of order.
- **Cause.** A regression of [an earlier fix](new-topic-waits-in-outage.md). Two snapshots then take over 5 s, which `RemoteAcknowledgements` took for a stall, so it failed batches that were appended.
- **Fix.** That wait is a stall only after the controller has reported a failed snapshot. Without such a report, appended batches wait for their own timeout, and new ones are refused after 20 s.
- **Rejected.** Refusing new batches after 5 s: their retries would follow later batches, which reorders the records of producers that are not idempotent.
- **Tests.** `InterruptedWriteTest.storesTheFirstRecordOfANewTopicOnceOnASlowStore` was an expected failure. `refusesOnlyNewBatchesWhileASnapshotTakesLongWithoutAnError` is new. On real processes, two topics stored 70 records each before the fix, and 60 in order after it.
- **Cost.** If the store hangs without an error, or the quorum is lost, while a new topic or leader awaits its snapshot, the first writes wait up to their timeout instead of 5 s.
