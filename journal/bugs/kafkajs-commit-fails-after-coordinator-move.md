# A KafkaJS transaction could not commit after its coordinator had moved

**Found by** an independent tester (a model) of the clients. **Open.**

**How it showed.** Twelve transactions were open while a broker stopped gracefully. Ten seconds later, five commits failed with "Closed connection".

**Cause.** The [fix for a delayed EndTxn](delayed-end-txn.md) closes every connection that precedes the coordinator's load. KafkaJS sends EndTxn on the connection that it has for Produce, and never repeats it.

**Attempt.** The first transaction of an epoch seemed to have no predecessor whose requests could be mistaken for its own, so the new coordinator accepted its requests on any connection. The tester's script passed.

**Why it was undone.** An independent tester (a model) of that change delayed the abort of an empty transaction, which starts no new transaction number. After a load it aborted the first half of the next
transaction, whose second half was then committed. It took a hand-written client, but a wrong answer is worse than an error, and the change helped only first transactions.
`ConnectionOrderTest.refusesEndOfFirstTransactionOnConnectionThatPrecedesLoad` failed with it.

**Remains.** Such a commit fails. So does the first `sendOffsets` on a connection that precedes the load of the group's coordinator.
`commitsSecondTransactionOnConnectionThatPrecedesLoad` and `stagesOffsetOnConnectionThatPrecedesLoad` are expected to fail.
A current request and the delayed one of the previous transaction have the same bytes, and can arrive on the same connection at the same time. Accepting the delayed one commits part of a transaction, or aborted offsets.
These options were examined in the code of the broker and of KafkaJS 2.2.4, and none was built:

| Option | Why not |
|---|---|
| A retriable error | KafkaJS repeats EndTxn after no error. For TxnOffsetCommit, [the next pipelined request would pass for the retry](pipelined-request-passes-for-retry.md) |
| Probe the socket, as for [administrative changes](delayed-administrative-change.md) | A proxy acknowledges the probe for a client that has closed its connection, and KafkaJS keeps its connection after a timeout |
| Exempt KafkaJS, which cannot begin another transaction after a failed EndTxn | It sends no software name, and its request versions do not identify it |
| Exempt a broker that has not been the coordinator before | A stale FindCoordinator response or a client's cache can name it, also after its restart |
| Close the older connections at the load, before the client uses them | This keeps the guard intact, and may be worth building. But it interrupts unrelated requests, and still races with the commit |
