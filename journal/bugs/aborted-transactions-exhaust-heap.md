# Aborted transactions exhausted the heap

**Found by.** An independent tester (a model) of groups and transactions.

**Symptom.** A 1 GiB broker ended with `OutOfMemoryError` after about 2,400 aborted transactions over 1,000 partitions.

**Cause.** `TransactionIndex` was limited for each partition, and was in no budget.

**Fix.** All indexes of a shard are charged to a `TransactionBudget`, within the share of the producer state. From half of it on, the segments of the larger indexes are closed, uploaded and evicted; their transactions are then read from the object footers. At the limit, a leader refuses new transactions with a retriable error.

**Tests.** `TransactionBudgetTest.evictsAbortedTransactionsThatAreSpreadOverManyPartitions` failed before the fix. Its other test covers the condition of the refusal.

**Cost.** Such a workload gets smaller objects and a shorter local retention, and can take up to a third of the memory for producer tables.

**Remaining.** A follower evicts what is uploaded, but cannot make a leader close a segment. So it can exceed its budget if it follows the aborts of many leaders that each stay within theirs. This has not been reproduced.
