# Unused groups made an existing group's transactional commit fail

**Found by** an independent tester (a model) of the coordinator.

**How it showed.** After 39,602 groups had joined and left without a commit, `sendOffsetsToTransaction` of an existing group failed with
`INVALID_COMMIT_OFFSET_SIZE`.

**Cause.** Empty groups, further offsets of existing groups, staged offsets and the participants of transactions shared one limit. A plain
commit of known partitions needs no memory, but every transaction does. A failover beyond that limit refused all transactions too.

**Fix.** Open transactions are counted separately, and always have an eighth of the budget. Empty groups stop at three quarters, below the
seven eighths for further partitions of existing groups.

**Test.** `CoordinatorMemoryTest.commitsForExistingGroupWhenEmptyGroupsFillBudget`.

**Cost.** Like the members' quarter, the reserve can lie beyond the budget: 6 MiB with 1 GiB.
