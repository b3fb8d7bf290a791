# A pending marker for a deleted topic blocked its transactional id

**Found by** an independent tester (a model) of the core, from the code.

**How it showed.** In the simulator, a transaction wrote to a topic whose brokers were then lost, and the operator deleted the topic. The producer could neither start again nor continue until the purge, by default a day later.

**Cause.** InitProducerId and the next transaction waited for every marker, and a deleted topic keeps its partitions until the purge.

**Fix.** They no longer wait for deleted topics. The marker stays pending, so an undelete still shows the committed records. Before KIP-890, a transaction cannot add a partition that awaits
a marker of the same epoch.

**Test.** `TransactionIssuesTest.continuesWhileAMarkerForADeletedTopicIsPending`.

**Cost.** None.
