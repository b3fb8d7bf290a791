# An abort of committed records after a lost tail was not counted

**Found by** a reading of the code, after an independent tester (a model) had shown a partial transaction with a count of 0.

**How it showed.** Without `remote.ack.enable` and before KIP-890, a partition lost the commit marker of one transaction while the producer's next one was open. The records were
aborted, and `tierlog_transaction_outcomes_lost_total` stayed 0.

**Cause.** The coordinator took the open records for those of the running transaction, whose outcome it knew.

**Fix.** It logs and counts the abort of a running transaction whenever the partition may have lost the marker of an earlier one in the same epoch.

**Test.** `TransactionIssuesTest.countsTheAbortOfACommittedTransactionWhoseMarkerIsLost`.

**Cost.** The count can include a transaction that lost nothing.

**What remains.** Without the setting, a transaction whose records in one partition are all inside the gap stays visible in the others. Nothing is aborted then, and no surviving record
names that partition, so only the gap reports it. No count can be exact: the coordinator drops a transaction's partitions once their markers are confirmed, and after the loss of its own tail no surviving byte differs from those of a
transaction that never wrote there. Keeping the partitions durably until the bucket has the markers is what the setting does.
