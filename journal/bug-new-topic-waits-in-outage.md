# Writes to a topic that was created in a store outage waited for their timeout

- **Found by** an independent tester (a model) of clients and connectors.
- **How it showed.** Each attempt waited 30 s instead of 5 s, and each retry was appended again.
- **Cause.** Its records wait for a metadata snapshot before their upload. The uploader had nothing to write, and so reported no stall.
- **Fix.** A wait of 5 s for that snapshot counts as a stall of the partition, until the snapshot is stored.
- **Test.** `InterruptedWriteTest.refusesWritesToATopicThatWasCreatedDuringAStoreOutage` failed before the fix.
- **Cost.** A new leader that awaits the confirmation of a snapshot for other reasons, such as a lost quorum, also refuses after 5 s.
- **What remains.** A regression of this fix, found by an independent tester (a model) of the latest fixes: with 1 s per store call and no error, a new topic's 60 records from a default librdkafka producer were stored 78 and 62 times, out of order. The parent commit stores 60, in order.
  Two snapshots then take over 5 s, which `RemoteAcknowledgements.onTick` takes for a stall, so it fails batches that are appended.
  Suggested fix, not built: after 5 s refuse only new batches, or count a stall only when `ConfirmSnapshot` fails.
  `InterruptedWriteTest.storesTheFirstRecordOfANewTopicOnceOnASlowStore` is expected to fail.
