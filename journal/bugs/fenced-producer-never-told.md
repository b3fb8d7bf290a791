# After a recovery, every transaction of a Java 4 producer failed, without a fatal error

**Found by** an independent tester (a model) of remote acknowledgement.

**How it showed.** Each write failed with `InvalidProducerEpochException`, and each `abortTransaction()` succeeded, so the application repeated both forever.

**Cause.** The coordinator refused to begin a transaction after a lost tail, but accepted the abort of an empty one and returned a new epoch.

**Fix.** After a lost tail, EndTxn without an open transaction gets `PRODUCER_FENCED`.

**Test.** `TransactionIssuesTest.fencesOrServesAProducerAfterARecovery`.

**Cost.** None.
