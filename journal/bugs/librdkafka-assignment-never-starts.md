# librdkafka never started partitions that it assigned while the coordinator failed (open)

- **Found by** an independent tester (a model) of the clients.
- **How it showed.** Consumers called `incremental_assign` without offsets while a broker was killed, paused or stopped. Those whose group had its coordinator there got one error from `poll`, and never read those partitions. After a kill, 5 of 12 consumers of a reader with one call were affected, and none on a broker.
- **Cause.** The client does not repeat the OffsetFetch of an assignment after an error about the coordinator, nor after a closed connection if the assignment has changed meanwhile. A reader turned every failure of the coordinator into such an error.
- **Attempt, on readers.** The reader repeated an OffsetFetch of one group for up to 15 s, and all 24 of its consumers then started after a kill, a pause and a stop.
  Another tester then ended a reader with `OutOfMemoryError`: while the brokers were down, requests of 3 MB stayed on its heap between the attempts, outside every limit and also after their connections had closed. The change was undone.
- **On brokers,** 17 of 72 consumers were affected in that run. A killed broker cannot answer, and a former coordinator must send `NOT_COORDINATOR`, or clients would not look for the new one. No fix was attempted there, and Kafka was not compared.
- **Test.** `LibrdkafkaAssignmentIssuesTest` is expected to fail.
