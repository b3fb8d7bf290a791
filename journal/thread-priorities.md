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
