# Which CPUs a broker's threads use

**This layout is not in the product.** `ThreadPlacer` and the measured commit, b2a9327a, are not in the repository's history. Brokers use the [earlier layout](interval-polling.md).

**Problem.** Gateway's rate is bounded by the Produce round trip, with a quarter of the CPU time unused. The scheduler's statistics showed why: the three shards waited for a CPU for 0.4 to 0.8 seconds
per second, while they ran for 1.1 to 1.7. The probable cause is that the kernel wakes a thread on the CPU of its waker, so a shard, its WAL thread and its segment writer meet on one CPU while the other is idle.
A commit passes a shard four times, so each wait counts several times. The floor is a shard that never waits.

## Method

Variants alternated in one running cluster on a shared 32-CPU Xeon machine, in steps of 4 s; `sched_setaffinity` moved the threads between steps. Every run was verified. Cores are sums over three brokers, and the Produce time is the mean inside the broker.

The first run was void: the host withheld 8 CPUs, and every Produce time was 12 to 40 ms. A `SCHED_IDLE` busy loop on each CPU keeps it from halting, and lowered that to 0.1 CPUs, so the later runs had those.
They also change the kernel's balancing, and **probably exaggerate the gain**. [Ingest rates](ingest-rates.md) has the result without them.

## Options

| Gateway, 100,000 records/s | The shards wait, cores | Produce time of each step, ms | p99 of each step, ms |
|---|---|---|---|
| Every thread on both CPUs | 0.80 | 10.0, 6.5, 16.3 | 112, 107, 1,630 |
| The shard on one; the WAL and the connection loop on the other | 0.33 | 8.4, 5.6, 4.7, 6.5 | 303, 86, 90, 58 |
| Also our background workers on the other | 0.22 | 3.9, 4.4, 3.8, 5.5 | 41, 69, 69, 36 |
| **Also the JVM's threads, except the collector** | 0.03 | 4.2, 2.4, 2.8, 4.0 | 449, 18, 20, 33 |

In another run, the WAL thread beside the shard gave 6.3 to 9.0 ms, and confining only the background threads 7.6 to 66, against 2.6 to 4.6 for the last row.
Without any pacing of commits, the last row had 4.7 to 5.2 ms instead of 3.8 to 4.0 at 140,000 records/s, so the pacing stays.

| Gateway, 140,000 records/s, without each variant's first step | Produce time, ms | p99, ms |
|---|---|---|
| Neither change | 12.1, 20.8 | 3,899, 2,458 |
| The layout alone | 8.1, 5.5, 6.3 | 227, 52, 42 |
| With [copied tail blocks](tail-objects.md#copying-the-blocks-of-small-writes) | 4.0, 3.9, 3.8 | 27, 26, 28 |

**Wrong guess: that fleet would gain too.** At 55,000 records/s nothing changed, and at 70,000 the WAL thread on the connection loop's CPU raised the median Produce time from 27 to 62 ms (the host withheld a CPU, and every step failed).
That loop runs for milliseconds at a time. So fleet keeps its [earlier layout](interval-polling.md).

## Decision

`ThreadPlacer` reads the CPU times five times a second under load, and applies one of three layouts. It works through `/proc`, because the compiler's and the virtual threads' carriers are not ours to start.

| Layout | When |
|---|---|
| Shared | The shards are nearly idle, there are more of them than half of the CPUs, or other processes use those CPUs nearly as much as the broker |
| The shards have one half to themselves | The other threads fit into the other half, and the connection loops are not busy |
| Shards and connection loops on different halves, the rest on both | Otherwise: bulk, fleet, heavy replay, and the first minute, while the compiler is busy |

The thresholds were chosen from the profiles and not varied. On separate machines with 8 CPUs and four shards the exclusive layout was neutral (p50 24 against 25 ms).
