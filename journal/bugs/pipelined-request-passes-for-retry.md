# The order of a producer's connections had three holes

**Found by** independent testers (models) of the clients and of the core, who read the [fix for a delayed EndTxn](delayed-end-txn.md).

- librdkafka pipelines AddPartitionsToTxn and EndTxn. The first delayed request was refused, and the abort behind it passed for its retry, so a committed transaction lost a record.
- Each request of a busy producer erased the note of a refusal. Its successor on an older connection could never fence it, without any fault.
- A delayed TxnOffsetCommit for another partition than those of the next transaction was committed with it.

**Cause.** The fix assumed that a producer has one request in flight, and compared transactional offsets by partition, as for clients without an identity.

**Fix.** Every request on an older connection is refused, and the connection is closed, as for plain commits. A transactional id orders all of its offsets.
InitProducerId keeps the retriable error, with a note that other requests do not erase: another tester (a model) showed that a KafkaJS standby fails on a closed connection.

**Tests.** `ConnectionOrderTest` and `DelayedRequestTest.fencesABusyProducerFromAnOlderConnection`. Two earlier cases expected the retriable error, and now expect the closed connection.

**Cost.** A client on an older connection reconnects once, which also repeats its other requests on that connection.

**Remains.** KafkaJS keeps its connection after a timeout, so its delayed TxnOffsetCommit needs [its own fix](delayed-offsets-join-next-transaction.md).
