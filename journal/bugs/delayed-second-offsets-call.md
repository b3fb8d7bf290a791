# The next transaction committed the second offsets of an aborted one

- **Found by** a developer (a model), as a remainder of [an earlier fix](delayed-offsets-join-next-transaction.md).
- **How it showed.** A KafkaJS transaction called `sendOffsets` twice. The second call timed out and arrived after the abort, and the next transaction committed it.
- **Cause.** The coordinator refused one request only after an abort that had found no offsets.
- **Fix.** It refuses one after every abort that keeps the epoch and reaches the group's partition.
- **Test.** `ConnectionOrderTest.commitsNoDelayedSecondOffsetOfAnAbortedTransaction` was an expected failure. `refusesOnlyOneOffsetForEachAbort` replaces a test that required no refusal after an abort with offsets.
  In `TransactionalClientsTest`, librdkafka aborts every third transaction after it has sent offsets, and continues.
- **Cost.** Without KIP-890, one retry of TxnOffsetCommit after each such abort.
- **What remains.** If an application does not await each call, several can time out in one transaction, and only the first is refused. Counting the AddOffsetsToTxn requests would cover that,
  but needs the count in the stored transaction and in its markers. That was not built. `ConnectionOrderTest.commitsNoneOfTwoDelayedOffsetsOfAnAbortedTransaction` is expected to fail.
