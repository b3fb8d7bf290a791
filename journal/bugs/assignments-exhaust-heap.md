# Extending a topic that many groups read crashed one broker after another

**Found by** an independent tester (a model) of the coordinator.

**How it showed.** 3,000 KIP-848 groups subscribed to a topic, which then grew from 1 to 3,000 partitions. Two of three brokers exited with `OutOfMemoryError`.

**Cause.** The budget was checked only when a member joined. Later growth of the targets, and of the matches of a regular expression, was
charged without a check. A load was never refused, so the next coordinator took the same state.

**Fix.**

- Both kinds of growth are checked first. A member whose subscription does not fit is removed, and gets `GROUP_MAX_SIZE_REACHED`.
  Members with other subscriptions keep their targets. Keeping the old targets for everybody was rejected: nobody would read the new partitions, without an error.
- A load that takes a broker's members beyond twice its budget removes the members of the further KIP-848 groups, durably. They join again as far as
  the budget allows. Offsets are always loaded. This lets a cluster start whose log an earlier version has overfilled.

**Test.** `CoordinatorMemoryTest`: `refusesMembersWhoseExtendedTopicExceedsBudget`, `refusesMembersWhoseMatchesExceedBudget` and
`removesStoredMembersFarBeyondBudgetDuringLoad`.

**Cost.** The error is fatal for a stock consumer. A member that a load removes can use its partitions until its next heartbeat, as after
an administrator's removal; its commits are refused.
