# Warm-up of a restarted broker

**Problem.** After a restart under load, live p99 stays above 50 ms for two or three intervals of 10 s. [Compiler options and an AOT cache](bursts-and-overload.md#designs-for-a-cold-jvm-none-kept) did not remove that.

## Profile

Three brokers on 2 CPUs each of separate virtual machines, `gateway` with 300 partitions at 20,000 records/s; one is killed, erased and started. Logs of class loading,
safepoints and each thread's scheduler statistics show two peaks, against a p99 of 30 ms without a fault:

| After its registration | p99 per second | Cause |
|---|---|---|
| 1 to 8 s | 50 to 101 ms | It joins the ISRs while the compilers take up to 0.95 of its 2 CPUs, and the AWS SDK loads 3,400 classes. Its shard waits for a CPU up to 58% of the time, and collections take 40 ms |
| 10 to 12 s | 106 to 181 ms | Its first leadership loads 689 classes on the shard, which meanwhile delays every partition that it follows |

Kafka's `Errors` enum accounts for about 270 of those classes: an exception class and a lambda for each error. With it preloaded, 373 classes remained in that second, loaded within about 150 ms.
More than half are lambdas and method handles, which only an execution links.

## Options

| Design | Result | Kept |
|---|---|---|
| Preload `Errors` during recovery | The shard loads 373 instead of 689 classes at its first leadership. No gain in p99 was shown: the two variants ran on different machines | Yes |
| Run a private cluster inside the process | Not built. It needs ports, a controller and memory outside the budgets, and would add seconds of CPU time to every start | No |
| `MaxTenuringThreshold=1` and `MetaspaceSize=160m`; also `MaxNewSize=192m` | Two brokers each, in one cluster. Warm pauses reached 29 and 24 ms, 24 and 21 ms with the smaller young generation, and 27 and 37 ms with the defaults. Wrong guess: repeated copying of the objects from the start. Long pauses copied only 1 to 3 MB, which points to the first touch of pages | No |
| Stay outside sufficient ISRs for 13 s, except for one canary partition per leading shard | See below | Yes |

An [earlier attempt](replay-rebuild.md#four-more-designs-none-kept) deferred the ISRs without a canary, and only moved the peak. With the canary, the controller's usual return of leadership after 10 s runs the
leader's, the listener's and the uploader's code while under 1% of the records depend on the broker. The leaders decide alone, from the broker epoch in their image, so no format changes.

The cost is 13 s more with two synchronous copies, while the third follows asynchronously. Shards below 6,000 batches/s admit at once, so small clusters and tests
start as fast as before. The simulator never reaches that rate; the admission takes the path of a demoted broker, which it does cover.

## Result

The same set-up, on two groups of machines that exchanged the variants; p99 per 10 s, starting with the interval after the kill's. All runs were verified.

| Machines | With the warm-up, ms | Without |
|---|---|---|
| First group | 44, 35, 30, 39 | 98, 76, 37, 40 |
| Second group, whose hosts withheld more CPU time | 108, 57, 42, 54 | 85, 43, 39, 43 |
| An earlier build, with the two heap options above; first group against second | 53, 68, 28, 26, 25 | 103, 173, 52, 47, 40 |
| Beside 500 jobs at 100 MB/s in all; first group against second | 116, 45, 52, 48, 33 | 745, 96, 46, 56, 34 |

The warm-up is better in three of four comparisons, but only the first two rows compare equal machines, and they disagree. In the second, p99 was already 34 to 44 ms before the fault.
So the gain is likely and not established. The peaks that remain come from the survivors, which serve the catch-up while they compile the failover's code. [Latency targets](latency-targets.md) has the runs on a quiet machine.
