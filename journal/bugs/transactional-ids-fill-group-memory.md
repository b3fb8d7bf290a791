# Flink's transactional ids stopped the job and all new groups

**Found by** an independent tester (a model) who followed up suspected bugs.

**How it showed.** Flink's sink takes a new transactional id for each subtask and checkpoint. Three brokers of 1 GiB were full at about
89,400 ids, which is six hours of a small job. The job failed with `POLICY_VIOLATION`, and no new group could commit.

**Cause.** An id stayed for 7 days, and ids could take all the memory that new groups need.

**Fix.** Ids have their own limits, and expire early under pressure.

- From a quarter of the budget on, or when it is full for new groups, a new id expires the oldest idle ids that had at most one transaction.
  A partition keeps 256 of those, or a quarter of its ids, so a new producer reaches its second transaction.
- Ids take at most half of the budget. At that limit any id that has been idle for an hour expires; otherwise the new one is refused.
- An id with an open transaction or undelivered markers never expires, so Flink's prepared transactions stay.

**Test.** `CoordinatorMemoryTest`: `expiresOldestSingleUseIdsBeforeTheyFillBudget` and `leavesCapacityForNewGroupsWhenReusedIdsReachTheirLimit`.

**Cost.** A producer whose id has expired early gets `INVALID_PRODUCER_ID_MAPPING`, as after 7 days. A Flink job that repeats a
completed commit from a checkpoint of that age [gets another error](flink-restore-after-early-expiry.md). The limit for ids in active use is a half of the budget instead of five eighths.
