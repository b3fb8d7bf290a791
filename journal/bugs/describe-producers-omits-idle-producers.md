# One Flink job aborted the transaction of another

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** With pooled transactional ids, starting the job `billing` aborted a pre-committed transaction of `billing-eu` on another topic: 100 of 400 records were lost.

**Cause.** DescribeProducers listed only producers with an open transaction. Flink passes that list to ListTransactions, where an empty filter selects the whole cluster.

**Fix.** It lists the other producers too, as Kafka does.

**Test.** `ClientCommandsTest.describesProducersWithoutAnOpenTransaction` fails without the fix.

**Cost.** Longer responses, within the same limit.

**What remains.** As on Kafka, the list is still empty for a topic without any producer state.
