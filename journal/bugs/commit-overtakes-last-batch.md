# A Java producer's commit succeeded without its last record

**Found by** an independent tester (a model) of the core, after [a related fix](commit-before-first-write.md) had predicted it.

**How it showed.** Without any fault, 1 of 12,363 and 1 of 23,176 commits of a Java 4.4 producer returned before the last record was sent. That record joined the next transaction.

**Cause.** The client's sender thread checks for incomplete batches before it takes the lock under which it selects EndTxn. A send and a commit can both happen in between.

**Fix.** None is possible in a broker: it sees a valid commit and a valid first write of the next transaction. `flush()` before the commit excludes the race (0 of 26,422), and the manual says so.

**Test.** `JavaProducerIssuesTest.commitsTheLastRecordWithoutAFlush` forces the interleaving, and is expected to fail.
