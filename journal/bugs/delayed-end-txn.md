# A retransmitted EndTxn ended the next transaction

**Found by** an independent tester (a model) who checked recorded histories.

**How it showed.** A Java 3.9 producer lost the packets of an EndTxn, repeated it on a new connection and began the next transaction. The
first copy then arrived. One of two records of an aborted transaction was visible, or one of a committed transaction was aborted, without an error.

**Cause.** Without KIP-890, consecutive transactions share an epoch, and the coordinator applied any EndTxn to the open one. A delayed
TxnOffsetCommit likewise joined the next transaction, a delayed AddPartitionsToTxn opened one, and a delayed InitProducerId fenced its own sender.

**Fix.** All of these are ordered by the accept time of their connection, like [offset commits](delayed-offset-commit.md). A request on an
older connection than the previous one closes that connection ([a retriable error was not enough](pipelined-request-passes-for-retry.md)). A new coordinator treats all earlier connections as older, for the
transactions that are open at its load.

**Test.** `DelayedRequestTest.keepsRequestsOfEarlierTransactionOutOfCurrentOne` and `ConnectionOrderTest`.

**Cost.** After a change of coordinator, a producer that already had a connection to the new one reconnects once.
