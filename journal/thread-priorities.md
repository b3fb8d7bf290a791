# Priorities of background and cold threads

## Problem

Cold reads and uploads must yield the CPU to the live path without tuning. The JVM ignores `Thread.setPriority` on Linux, so the
workers call the kernel through FFM. The obvious choice for cold work is `SCHED_IDLE` or nice 19.

A safepoint waits for every thread that is executing Java code, including one that the kernel has preempted. If another process
uses the same core, a thread with a tiny share takes long to reach the safepoint, and all live threads wait for it.

## Measurement

One core, shared by a busy loop in another process and a JVM with two spinning threads at the given priority. The main thread timed
30 calls of `Thread.getAllStackTraces`, each of which needs a safepoint. Temurin 25, a virtual machine with other load; one run each.

| Priority | Median | Maximum |
|---|---|---|
| `SCHED_BATCH`, nice 0 | 4.8 ms | 17 ms |
| `SCHED_BATCH`, nice 3 | 3.6 ms | 10 ms |
| `SCHED_BATCH`, nice 10 | 17 ms | 39 ms |
| `SCHED_BATCH`, nice 19 | 174 ms | 309 ms |
| `SCHED_IDLE` | 85 ms | 1,034 ms |

## Decision

`BACKGROUND` is nice +6 (at first +3; see [the request path](request-path.md), also for the time slices of live threads) and `COLD` nice +10, both with `SCHED_BATCH` so that they do not preempt a live thread when they wake up.
`SCHED_IDLE` could stop a broker for as long as the failure detector's timeout. The effect of these values on live latency during a
replay was not measured in isolation; cold work also has budgets of its own. [Replay and rebuild](replay-rebuild.md) measures them together.

A thread inherits its creator's nice value and cannot lower it again without privileges, so workers and event loops start their threads
when they are created, not on the first task.

## With the tail on the live path

The values above left a shard in the run queue for a fifth to a third of each second, although a quarter of the CPU time was idle. A short time slice lets a thread preempt another only while it has not had more than its share.
A shard needs 50 to 60% of a CPU, and the tail encoder and the JIT compiler had its weight.

Variants alternated in one cluster on an otherwise idle machine, set from outside with `setpriority` and `sched_setaffinity`. Each had one step of three 2 s windows, and the whole was a screening, not three alternating runs.
Cells have the consumers' p99, the p99 of the replication stage in ms, and the cores for which the three shards waited. The second large-batch column had less inlining, and the opposite order.

| Variant | `large-batch`, 170,000 | Again | `stock`, 110,000 | `batching-fleet`, 100,000 |
|---|---|---|---|---|
| Unchanged, first step | 108; 72; 0.84 | 233; 157; 0.73 | 59; 13; 0.54 | 221; 72; 0.98 |
| Unchanged, last step | 132; 88; 0.64 | 74; 54; 0.63 | 62; 18; 0.50 | 72; 25; 0.78 |
| The compiler at nice 15 | 98; 57; 0.66 | 49; 24; 0.58 | | 56; 17; 0.69 |
| That, and the shard and its WAL 10 above all others | 50; 10; 0.30 | 69; 28; 0.30 | 56; 7.9; 0.24 | 51; 12; 0.29 |
| That with 20 | 63; 10; 0.24 | 46; 13; 0.24 | 53; 8.6; 0.15 | 59; 12; 0.23 |
| The compiler at 15, and all live threads 8 above the others | 142; 53; 0.51 | 56; 30; 0.54 | 63; 9.4; 0.29 | 62; 15; 0.52 |
| That, and no other live thread on the shard's CPU | 53; 15; 0.13 | 844; 399; 0.12 | 47; 7.6; 0.12 | |
| The shard alone on one CPU | | | 92; 7.4; 0 | |

- **The shard must outweigh the tail encoder too.** Raising all live threads together left most of the wait.
- **Affinity lost.** It gives the shortest waits, but a stall then confines the writes that bypass the WAL to one CPU, and the broker took seconds to recover.
- **Less inlining** (`FreqInlineSize=100`, `InlineSmallCode=1000`, `MaxInlineLevel=9`) halves the compiler's time in the first minute, but the shards then take about 10% more for good. It was not adopted.

A process cannot raise a priority without privileges, so the others are lowered: the tail encoder by 5, the compiler and [segment writes](segment-writers.md) by 9, and cold work by 12. The JVM has no option for its
compiler threads that works without a warning, so a broker finds them in `/proc` after its start. With three segment writers, at 100,000 records/s of `batching-fleet`, nearly these values gave 78; 27; 0.63 against 76; 42; 0.82, and in the first minute
64 against 88 ms.

**The price** is the safepoint above: if another process saturates the same CPUs in the same scheduling group, a pause can last several tens of milliseconds. That was not measured again.
