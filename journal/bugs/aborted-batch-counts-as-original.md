# A batch of an aborted transaction counted as the original of a retry

**Found by** an independent tester (a model) of the core, with librdkafka after a pause of the followers, and with KafkaJS after an oversized record. The application
aborted and repeated its transaction. The commit succeeded, but `read_committed` lacked one of its records.

**Cause.** Without KIP-890, these clients keep their epoch across an abort, and reuse the sequences of a failed batch. The equal records passed for a retry, and got the aborted offset.

**Fix.** A transactional batch is a retry only if its original is in the open transaction. Otherwise it gets `OUT_OF_ORDER_SEQUENCE_NUMBER`. Appending it instead would
put a delayed copy of the aborted batch into the next transaction.

**Test.** `DelayedRequestTest.takesNoBatchOfAnAbortedTransactionForTheOriginalOfARetry`.

**Cost.** One look-up for each retry. The repeated transaction fails, and both clients then need a new producer; librdkafka reports a fatal error.
