# A recovery that lost no record aborted a committed transaction

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A librdkafka transaction was committed, and the nodes stopped before one of its markers was written. After a restore with one broker disk lost, the recovery kept every record, but
`read_committed` returned those of only one topic.

**Cause.** Before KIP-890, transactions share an epoch, and a log does not say which one is open. A gap in the partition might hide the marker of an earlier transaction, and a gap in the coordinator's
log the start of a later one. In both cases the coordinator did not apply its pending commit. Only `remote.ack.enable` excluded them.

**Fix.** The leader reports the leader epoch and offset of a transaction's first batch when it appends it, and the coordinator stores them with the decision. A decision applies if the open transaction
begins there, whatever was lost. Staged offsets store their transaction's number.

**Test.** `TransactionIssuesTest.deliversAPendingCommitAfterARecoveryThatLosesNoRecord` and `TransactionEndTest.commitsTheOffsetsOfAPendingDecisionAfterARecoveryThatLosesNoRecord`.

**Cost.** Before KIP-890 and without `remote.ack.enable`, one more request and one more coordinator record for each partition of a transaction. No client waits for them.

**What remains.** The report is repeated only every 5 s. If it fails or the commit overtakes it, and a recovery precedes the marker, the transaction is aborted there and counted, as before.

**Expected to fail.** `CoordinatorRestoreIssuesTest.deliversAPendingCommitWhoseFirstBatchWasNotReported`.
