# A restore undid an acknowledged deletion

- **Found by** the developers, as a documented limit.
- **How it showed.** DeleteRecords was acknowledged, and the controllers were lost at once or in the same store outage. After the restore, the earliest offset was 0 instead of 60.
- **Cause.** A log start offset reaches the bucket with the next snapshot, at least a second later, and the acknowledgement did not wait for it.
- **Fix.** With `remote.ack.enable`, the response waits until two snapshots have the deletion, as that of a [protective change](bug-restore-drops-protective-changes.md) does. It is a request of its own to the controller, `ConfirmDeletions`.
  Raising the priority of the record instead would make every new leader wait for the snapshots of other clients' deletions.
- **Test.** Both DeleteRecords tests of `DurableDeletionTest` fail without the fix.
- **Cost.** Each such request causes and waits for two snapshots, which concurrent requests share. Kafka Streams sends one every 30 s from each instance with repartition topics. In a store outage, the deletion takes effect but gets the retriable
  `KAFKA_STORAGE_ERROR`. The controller protocol has a new request.
- **What remains.** A deletion that got an error, or of a topic without the setting, is still undone if no snapshot has it. If every disk is lost too, nothing that survives differs from a history without the deletion.
  With surviving disks, the brokers could supply the offset; that was not built. `IncompleteBucketIssuesTest.servesNoRecordThatWasDeletedDuringAStoreOutage` is expected to fail.
  The deletion of a whole topic does not wait yet. The same wait was written for it, but there was no time to test it, so it is not included.
