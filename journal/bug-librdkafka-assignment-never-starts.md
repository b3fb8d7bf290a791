# librdkafka never started partitions that it assigned while the coordinator failed

- **Found by** an independent tester (a model) of the clients.
- **How it showed.** Consumers called `incremental_assign` without offsets while a broker was killed, paused or stopped. Those whose group had its coordinator there got one error from `poll`, and never read those partitions. After a kill, 5 of 12 consumers of a reader with one call were affected, and none on a broker.
- **Cause.** The client does not repeat the OffsetFetch of an assignment after an error about the coordinator, nor after a closed connection if the assignment has changed meanwhile. A reader turned every failure of the coordinator into such an error.
- **Fix, on readers.** The reader repeats an OffsetFetch of one group for up to 15 s. After a kill, a pause and a stop, all 24 consumers of the reader then started, each time.
- **Test.** `OffsetFetchRetriesTest.failsAForwardedRequestWithoutACoordinatorOnlyAfterTheTimeout` failed before the fix.
- **Cost.** Without a coordinator, the error comes after 15 s, and later requests of that connection wait for it.
- **What remains.** A longer outage of the coordinator, and consumers of brokers: 17 of 72 in that run. A killed broker cannot answer, and a former coordinator must send `NOT_COORDINATOR`, or clients would not look for the new one.
  No fix was attempted there, and Kafka was not compared. `LibrdkafkaAssignmentIssuesTest` is expected to fail.
