# A restore undid an acknowledged deletion

- **Found by** the developers, as a documented limit.
- **How it showed.** DeleteRecords was acknowledged, and the controllers were lost at once or in the same store outage. After the restore, the earliest offset was 0 instead of 60.
- **Cause.** A log start offset reaches the bucket with the next snapshot, at least a second later, and the acknowledgement did not wait for it.
- **Attempt.** With `remote.ack.enable`, the response waited until two snapshots had the deletion, as that of a [protective change](restore-drops-protective-changes.md) does. In a store outage, the deletion took
  effect but got the retriable `KAFKA_STORAGE_ERROR`.
- **Why it was undone.** An independent tester (a model) of the change sent one deletion with offset -1 during an outage. The Java client repeated it, and each repetition deleted up to the new high watermark, so records
  that were written after the deletion were lost. That is worse than deleted records that return. `DurableDeletionTest.acknowledgesADeletionDuringAStoreOutage` guards against it.
- **What remains.** A deletion of records or of a topic is undone if no snapshot has it. If every disk is lost in a store outage, nothing that survives differs from a history without the deletion.
  With surviving disks, the brokers could supply the offset; that was not built.
- **Expected to fail.** `DurableDeletionTest.restoresAnAcknowledgedDeletion` and `IncompleteBucketIssuesTest.servesNoRecordThatWasDeletedDuringAStoreOutage`; for a topic, `revivesNoTopicThatWasDeletedDuringAStoreOutage`.
