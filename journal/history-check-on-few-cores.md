# `NO_PROGRESS` in the history tests on few cores

**Found by** CI, which ran seven history classes at once on 32 cores: the KIP-848 group and the transactions stalled for 110 to 121 s in `DefaultSettingsHistoryTest`. Its node logs were not available.

**Cause.** The cluster's ten JVMs and the recorder saturate four cores before any fault. There, the first commit of the KIP-848 group takes 10 to 23 s, and transactions exceed their timeout of 5 s.
Some partitions of the rejoining member then get no read before the outages, so the longest stalls often count from the start of the history. On two cores, its members exceeded `max.poll.interval.ms`
repeatedly and had no commit in 100 s. It is no regression: the last commit that had passed CI fails in the same way.

The longest stall of `ROLL_BACK_ALL_DISKS`, whose limit is 90 s, with each cluster pinned to its own cores on a shared machine:

| Code | Cores | Each run, s |
|---|---|---|
| 84c7156e | 4 | 73, 113, 140 |
| 277713a2 | 4 | 103, 131, 110, 127 |
| 277713a2 with a queue in the recorder | 4 | 150, 166 |
| The same | 9 | 22 |
| With the fix of the bug below, and the original recorder | 9 | 17 |

In that last run, the other two cases had 26 and 23 s, and `TailHistoryTest` 23 s.

**Fix.** CI gives each history test ten cores. No limit, timing, workload or seed has changed. The logs also showed [one bug](bugs/leader-change-revives-departed-members.md), which prolongs a stall by up to 20 s but did not cause these failures.

## What failed

- **A queue instead of the recorder's lock.** On four cores, 24 to 36 client threads waited for the lock of the history file in each of six thread dumps. A queue and one writer thread cut the
  producers' latency from 10 to 20 s to 1 to 2 s. The clients then loaded the cluster more, and the group's stalls grew. It was not kept.
- **The scheduler's groups.** Each node has its own session and so its own scheduling group, whereas all test JVMs share one. A seventh of the weight for the recorder made no clear
  difference in one pair of runs of `ERASE_ALL_DISKS_UNDER_STORE_ERRORS` (98 s against 75 s; the group had 46 s against 75 s).
- **A timer in `partition recover`.** On four cores, the first recovery follows the brokers' start by 18 to 33 s. On nine, the command needed 3 s to start, 2 s until all recoveries were requested, and 6 s for the replay.
