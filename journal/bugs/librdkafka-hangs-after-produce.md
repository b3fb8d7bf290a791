# A librdkafka transaction still hung if it had produced before its offsets

**Found by** an independent tester (a model) of the clients.

**How it showed.** With `produce` and then `send_offsets_to_transaction`, 6 of 40 producers hung after a graceful stop of the group coordinator's broker. With a `flush` in between, none of 40 did.

**Cause.** The [timer that wakes such a producer](librdkafka-waits-for-lost-coordinator.md) was cancelled by any later request. librdkafka registers the partitions of `produce` in the
background, 1 ms later, so AddPartitionsToTxn followed AddOffsetsToTxn although the producer was waiting.

**Fix.** AddPartitionsToTxn no longer cancels the timer.

**Test.** `DelayedRequestTest.closesConnectionOfLibrdkafkaIfOnlyPartitionsFollowItsOffsets`. Without the fix the connection stayed open for the two minutes of the test.

**Cost.** A producer that goes on writing for more than 5 s after its offsets reconnects once in that transaction.
