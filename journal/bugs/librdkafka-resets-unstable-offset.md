# librdkafka reset an unstable offset when its assignment changed

**Found by** an independent tester (a model) of the fixes. The developer found the variant with a transaction, which has the same cause.

**How it showed.** With confluent-kafka on real processes, without a fault and without an error in the client:
- A group had committed 10 of 20 in a topic that was then deleted. A consumer assigned it, and later called `incremental_assign()` for another topic. After the undelete, it never received offsets 10 to 19.
- A group had committed 5, and an open transaction had staged 10. After the same two calls and the commit, a consumer with `auto.offset.reset=latest` received nothing, and one with `earliest` started at 0.

**Cause.** Both partitions get `UNSTABLE_OFFSET_COMMIT` with offset -1. librdkafka retries that request only while its assignment is unchanged. Otherwise
`rd_kafka_assignment_apply_offsets` copies the partition to its pending list with the offset of the response, and -1 there means that `auto.offset.reset` applies.
That is a bug of the client, but [a deleted topic](consumer-skips-backlog-after-undelete.md) exposed it for up to a day.

**Options.** Only the last was built. The others were rejected from the source of `rdkafka_assignment.c` and `rdkafka_request.c`, and not run.

| Response | librdkafka's reaction |
|---|---|
| `STALE_MEMBER_EPOCH` for the partition, always | Requests the offset again, without a backoff, and only from 2.4 on |
| `STALE_MEMBER_EPOCH` for the group | Requests it again only after a ConsumerGroupHeartbeat, which a consumer with `assign()` does not send |
| `COORDINATOR_LOAD_IN_PROGRESS` for the group, or another error for the partition | After a change of the assignment, reports the error and never starts the partition |
| The hidden offset beside the error | Applies it to a new topic of that name |
| Offset -1000 beside the error | That is `RD_KAFKA_OFFSET_STORED`, so it requests the offset again, with its usual backoff |

**Fix.** `OffsetRequests` returns offset -1000 with every `UNSTABLE_OFFSET_COMMIT`. It does so for every client, because a broker does not know the client of a request that a reader forwards.

**Measured**, with clients that start while the topic is deleted. The confluent-kafka consumers change their assignment, and all use `earliest`.

| Client | Undelete, before | Undelete, after | Re-creation, after |
|---|---|---|---|
| confluent-kafka: classic, KIP-848, on a reader | 0 to 19 (wrong) | 10 to 19 | 0 to 19 |
| Java 3, Java 4 with both protocols | 10 to 19 | 10 to 19 | 0 to 19 |
| KafkaJS's OffsetFetch | Throws the error | The same | The same |
| kcat with `-o stored` or `-G` | Reports the unknown topic | The same | The same |

The consumer with a changed assignment sent 28 OffsetFetch requests in 22 s. Both cases above now deliver from offset 10.

**Tests.** `DeletedTopicAssignmentTest.readsTheBacklogAfterAnUndeleteIfTheAssignmentHasChanged` and `StagedOffsetTest.returnsLibrdkafkaStoredOffsetForUnstablePartition` failed before the fix.

**Cost.** The response differs from Kafka's: librdkafka's admin client and `committed()` show offset -1000 instead of -1001 beside the error. On a reader, a partition that is added to such an assignment
now [waits for the deleted topic](deleted-topic-blocks-consumer.md) too (measured: until the undelete). Before, it started because the client had given up the deleted topic's offset.
