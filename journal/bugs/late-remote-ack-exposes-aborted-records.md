# Setting remote.ack.enable between a loss and its recovery exposed aborted records

**Found by** an independent tester (a model) of the coordinator.

**How it showed.** An abort marker was in the lost tail. The operator set `remote.ack.enable=true` and then recovered the partition. The producer's next transaction committed the aborted records.

**Cause.** The partition and the coordinator took a gap for harmless if the topic had the setting at the time of the check.

**Fix.** No check of a loss relies on the current setting. The coordinator records for each participant whether it had the setting when the transaction added it, and the
participant then makes all writes of that transaction wait for the bucket, also if the setting is switched off. An open transaction survives a gap only if that holds and it is the
first of its epoch, so that no earlier marker can be missing. A gap that may have uploaded records (a hole, or `--skip-unreadable`) aborts it in any case.

**Test.** `TransactionIssuesTest.hidesAbortedRecordsWhoseMarkerIsLost` and `losesNoWriteOfAnOpenTransactionWhileTheSettingIsOff`.

**Cost.** Before KIP-890, a later transaction of an epoch that is open at a recovery is aborted although it may be complete.

**Rejected.** A flag in the metadata that says whether the setting covered a gap: the controller does not know the offset from which a leader applied it, and a restore
loses changes of the setting. Aborting every open transaction at a gap: a Flink sink would lose the transactions of its last checkpoint.
