# After a recovery, a commit succeeded for an aborted transaction

**Found by** two independent testers (models), of the coordinator and of client histories.

**How it showed.** A Java 3.9 producer committed one transaction and wrote a second during a store outage. The coordinator's disks were lost and recovered.
`commitTransaction()` then succeeded, but `read_committed` never returned the records.

**Cause.** Before KIP-890, EndTxn does not identify its transaction. The coordinator had lost the start of the second one, and took the request for a retry of the first commit.

**Fix.** After a lost tail, a repeated EndTxn within the same epoch gets `PRODUCER_FENCED`. The exception is a transaction with `remote.ack.enable`, because the start of
its successor [waits for the bucket](commit-marker-ends-next-transaction.md). So a Flink sink can still repeat such a commit.

**Test.** `TransactionIssuesTest.acknowledgesNoCommitOfAnAbortedTransaction`; the exception is in `commitsAnOpenTransactionAfterTheLossOfEveryDisk`.

**Cost.** Without the setting, the true retry of a commit that survived the loss is refused too. Its producer has to restart in either case.
