# Rebalancing

The controller now runs this planner too, with other rates; see [Automatic replacement and balance](automatic-moves.md).

**Problem.** [Placement](replica-placement.md) balances counts, since a new topic has no load yet. With log-normal partition rates
(sigma 1.5) on 45 brokers, the busiest broker then leads up to twice the mean, and a new broker gets nothing.

**Choice.** A greedy planner in the command, and Kafka's reassignment API to execute it.

- The command keeps no state that the cluster lacks. An interrupted run is repeated, and counts reassignments in progress as done.
  A planner inside the controller would need stored plans, their cancellation and their failover. It was not built.
- Rates come from the sizes and commit times of recent remote segments plus the leader's backlog. They survive restarts and leader
  changes, and cost nothing on the write path. They do not include reads.
- Each move lowers the sum of squared loads, so the search ends. A move that shifts more than 90% of the difference between two
  brokers is refused, because it only swaps their roles. `PlacementPlannerTest` checks that a second run plans nothing.
- An idle partition weighs a quarter of a mean one, so that counts are balanced when there is no traffic.

Plans for 45 brokers in three racks, 3,000 partitions and 9,000 replicas; the range over the five seeds of `PlacementPlannerTest`.
The ratios are the busiest broker's rate to the mean. These are planned loads, not measured traffic.

| Plan | Stored, before | Stored, after | Led, before | Led, after | Copied replicas | Most peers |
|---|---|---|---|---|---|---|
| Rebalance after creation | 1.30 to 1.83 | 1.05 to 1.07 | 1.65 to 2.03 | 1.08 to 1.12 | 38 to 63 | 12 |
| Rebalance with a 46th broker | 1.07 to 1.10 | 1.10 to 1.16 | 1.11 to 1.15 | 1.13 to 1.21 | 14 to 21 | 12 |
| Drain of one broker | 1.05 to 1.07 | 1.12 to 1.20 | 1.08 to 1.12 | 1.11 to 1.24 | 195 to 205 | 12 |

A plan takes 2 to 204 ms.

**Limits.** The 46th broker ends 10 to 16% above the mean: it takes a few busy partitions, and the planner balances weights, which
include the idle share, rather than bytes alone. Leadership passes only between peers, so it is balanced less exactly than storage.
One partition is never split: with a tenth of the ingest, its three brokers carry little else.
