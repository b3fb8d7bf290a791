# The write path against 0.2.0 and Kafka

## Question

5d182ba3 (0.2.0) met a consumer p99 of 50 ms at no rate with its default settings. What do [reads above the stored end](reads-above-the-stored-end.md), the
[pipelined tail stream](pipelined-tail-stream.md) and [reply pacing](reply-pacing.md) reach together, and where does the remaining time go?

## Answer

**The limit of 50 ms now holds with the default settings, but at none of the four target rates.** Cells have the median of three runs, in ms.

| Workload, store | Target rate | Consumer p99 there | Acknowledgement p99 there; its target | Highest rate that passed twice | Consumer p99 of 5d182ba3 and the new commit |
|---|---|---|---|---|---|
| `stock`, fixed | 110,000 | 340 | 393; 120 | 90,000 | 182 and 31 at 60,000 |
| `stock`, standard | 65,000 | 73 | 203; 200 | 45,000 | 387 and 35 at 45,000 |
| `stock`, express | 145,000 | 569 | 602; 70 | None; 110,000 passed once | 118 and 60 at 110,000 |
| `batching-fleet`, standard | 90,000 | 83 | 189; 200 | 45,000 | 383 and 46 at 45,000 |

Kafka had 105 ms at 30,000 records/s of `stock`, with 5.2 cores, and passed once. Its highest rate, and its best of the other producer settings, were not measured.

- **The producers' window is the likely limit on the fixed store.** At 110,000 records/s the median stays at 16 to 17 ms in the undisturbed runs while the p99 grows from window to window,
  and two cores are idle. The busiest partition holds five batches of 16 KiB per round trip of 80 ms. The backlog was not measured by partition.
- **The wait for a PUT is about 22 ms on every store**, because each broker spends its whole budget of 50 PUTs a second. On the express store it exceeds the PUT.
- **Pacing takes about as long as the PUT on the standard store**, with stock producers. The acknowledgement's median is 126 ms, against 177 ms before.
- **The gain costs CPU time and bytes.** At 60,000 records/s on the fixed store the brokers use 3.6 cores instead of 2.5, and 148 PUTs a second instead of 64.
  On the standard store, repeats raise the tail's bytes from 12 to 44 MB/s.
- **Steal time decides the p99.** The host withheld 4 to 8 of the 32 CPUs during the second `stock` run. Its p99 at 60,000 records/s was 70 ms, against 30 and 31.
- **MinIO adds 2 to 4 ms to the median PUT and its own p99 is usually 20 to 35 ms**, which is more than the express store's modeled p99.

Not measured: any rate for ten minutes, `remote.ack.enable=false` on the new commit, correlated delays, limited bandwidth, and the workloads with faults.
[write-path-tuning](write-path-tuning.md) has the changes that were tried.

## Every run

"New" is commit b763eb79. [Performance](../docs/performance.md) has the method. Each round ran Kafka, 5d182ba3 and the new commit in turn, all under the new commit's benchmark. The `stock` steps of one system
share a cluster, in the order of the table, so a step of the new commit follows more load than that of 5d182ba3. Kafka and 5d182ba3 ran only the listed steps, after the same warm-up. Times are in ms.

| System, workload, store, records/s | Consumer p99 of each run (of its windows) | Acknowledgement p50 / p99 | Cores | Tail PUT/s | Steal, cores |
|---|---|---|---|---|---|
| Kafka, `stock`, fixed, 30,000 | 2,146 (4588, 3146, 1376); 68 (46, 78, 46); 105 (86, 109, 119) | 136 / 2,146; 8.8 / 66; 49 / 102 | 5.2 | 0.0 | 1.1; 0.0; 0.4 |
| New, `stock`, fixed, 60,000 | 31 (30, 29, 37); 70 (73, 51, 78); 30 (36, 28, 27) | 74 / 100; 122 / 171; 72 / 94 | 3.6 | 147 | 0.0; 5.0; 0.0 |
| 5d182ba3, `stock`, fixed, 60,000 | 5,079 (6521, 5702, 4719); 182 (180, 174, 200); 172 (171, 175, 170) | 129 / 5,079; 108 / 183; 107 / 173 | 2.5 | 64 | 0.4; 0.0; 0.0 |
| New, `stock`, fixed, 90,000 | 50 (50, 43, 54); 152 (305, 120, 242); 43 (53, 39, 36) | 75 / 108; 130 / 240; 77 / 116 | 3.8 | 150 | 0.0; 5.7; 0.0 |
| New, `stock`, fixed, 110,000 | 256 (246, 252, 408); 2,523 (2015, 3424, 3523); 340 (311, 492, 696) | 80 / 309; 161 / 2,589; 83 / 393 | 4.1 | 149 | 0.0; 7.7; 0.0 |
| New, `stock`, standard, 30,000 | 31 (32, 31, 29); 56 (49, 45, 62); 30 (31, 31, 28) | 126 / 151; 142 / 183; 126 / 152 | 2.5 | 150 | 0.0; 4.0; 0.0 |
| New, `stock`, standard, 45,000 | 35 (33, 32, 39); 75 (70, 61, 97); 32 (30, 41, 31) | 126 / 157; 166 / 259; 124 / 154 | 3.2 | 150 | 0.1; 5.2; 0.0 |
| 5d182ba3, `stock`, standard, 45,000 | 434 (416, 459, 422); 360 (367, 362, 354); 387 (346, 430, 391) | 185 / 436; 177 / 360; 174 / 387 | 1.6 | 42 | 0.0; 0.0; 0.0 |
| New, `stock`, standard, 65,000 | 55 (55, 65, 43); 79 (83, 78, 77); 73 (89, 39, 48) | 141 / 243; 156 / 203; 125 / 160 | 3.6 | 149 | 0.0; 5.7; 0.0 |
| New, `stock`, express, 110,000 | 60 (61, 60, 57); 98 (101, 91, 98); 46 (50, 43, 40) | 56 / 113; 89 / 165; 42 / 86 | 4.1 | 150 | 0.1; 6.8; 0.0 |
| 5d182ba3, `stock`, express, 110,000 | 128 (120, 127, 133); 118 (130, 104, 106); 114 (116, 111, 115) | 63 / 130; 58 / 117; 57 / 115 | 3.7 | 111 | 0.0; 0.0; 0.0 |
| New, `stock`, express, 145,000 | 569 (414, 1016, 1499); 4,489 (4162, 5571, 4080); 61 (63, 52, 66) | 93 / 602; 253 / 4,555; 48 / 101 | 4.7 | 147 | 0.0; 6.4; 0.0 |
| New, `batching-fleet`, standard, 45,000 | 52 (55, 46, 54); 46 (46, 44, 49); 44 (49, 41, 42) | 84 / 162; 79 / 166; 78 / 153 | 4.3 | 148 | 0.0; 0.0; 0.0 |
| 5d182ba3, `batching-fleet`, standard, 45,000 | 369 (303, 358, 399); 383 (348, 350, 414); 399 (438, 281, 406) | 142 / 377; 133 / 389; 140 / 408 | 3.4 | 38 | 0.0; 0.0; 0.0 |
| New, `batching-fleet`, standard, 90,000 | 77 (77, 71, 82); 155 (90, 106, 199); 83 (91, 77, 80) | 94 / 189; 122 / 348; 97 / 189 | 4.8 | 148 | 0.0; 3.0; 0.0 |

## The first run of all three changes

One run of the pipelined stream's first version, before any tuning, with the same method. Cells have p50 / p99 in ms.

| Workload, store, records/s | Consumer | Acknowledgement | Wait for a PUT | PUT | Pacing | Cores | Tail MB/s |
|---|---|---|---|---|---|---|---|
| `stock`, fixed, 60,000 | 15 / 38 | 80 / 125 | 22 / 39 | 36 / 67 | 12 / 51 | 3.7 | 20 |
| `stock`, fixed, 90,000 | 15 / 51 | 80 / 142 | 23 / 37 | 36 / 77 | 13 / 52 | 3.7 | 29 |
| `stock`, fixed, 110,000 | 17 / 199 | 84 / 252 | 23 / 49 | 36 / 64 | 14 / 56 | 4.2 | 33 |
| `stock`, standard, 45,000 | 19 / 89 | 95 / 171 | 16 / 29 | 49 / 113 | 0.1 / 74 | 2.5 | 42 |
| `stock`, standard, 65,000 | 20 / 105 | 140 / 301 | 21 / 40 | 54 / 189 | 48 / 163 | 3.3 | 63 |
| `stock`, express, 110,000 | 15 / 63 | 51 / 115 | 22 / 50 | 14 / 40 | 0.2 / 41 | 4.1 | 40 |
| `stock`, express, 145,000 | 22 / 1,573 | 110 / 1,606 | 25 / 71 | 17 / 152 | 20 / 160 | 4.7 | 72 |
| `batching-fleet`, standard, 45,000 | 9 / 48 | 79 / 158 | 22 / 39 | 46 / 98 | 4 / 50 | 4.6 | 44 |
| `batching-fleet`, standard, 90,000 | 20 / 102 | 109 / 234 | 22 / 62 | 49 / 113 | 8 / 93 | 5.2 | 83 |

The stage table showed a fault at once: at 45,000 records/s the median response was not paced, because pacing had switched itself off after the change of rate.
At 110,000 records/s on the fixed store, the shards used 1.57 cores, segment writes 0.70, the tail encoders 0.55, the JIT compiler 0.34 and virtual threads 0.29.
A shard waited for a CPU for 145 ms of the median second, although 1.8 of the 6 cores were idle on average.

## With the wait for limited producers

Commit 1fca67c3 has [that wait](expected-writes.md) and the first version of the [upload scheduler](upload-scheduler.md). It alternated with 5d182ba3 and Kafka, whose runs are in [Performance](../docs/performance.md#without-the-wait-for-the-bucket).
The host withheld nothing in the steps of this table. Cells have the consumer p99 in ms, and that of each window.

| Workload, store, records/s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `stock`, fixed, 60,000 | 36 (34, 29, 45) | 34 (36, 36, 30) | 42 (31, 49, 44) |
| 80,000 | 39 (33, 50, 37) | 49 (56, 48, 37) | 31 (35, 29, 30) |
| 90,000 | 39 (40, 35, 40) | 42 (46, 36, 41) | 42 (43, 34, 47) |
| 100,000 | 45 (47, 37, 52) | 51 (59, 41, 47) | 36 (34, 38, 37) |
| 110,000 | 54 (59, 51, 51) | 94 (112, 66, 66) | 58 (78, 41, 49) |
| `stock`, express, 120,000 | 68 (51, 89, 62) | 70 (82, 72, 49) | 46 (39, 41, 63) |
| 145,000 | 55 (54, 58, 54) | 82 (113, 48, 57) | 49 (50, 43, 56) |
| `stock`, standard, 55,000 | 46 (46, 34, 59) | 38 (41, 37, 34) | 45 (60, 41, 37) |
| 65,000 | 45 (38, 33, 58) | 38 (36, 33, 47) | 45 (34, 59, 35) |
| `large-batch`, fixed, 70,000 | 34 (29, 30, 42) | 34 (30, 37, 35) | 32 (30, 30, 44) |
| 110,000 | 49 (53, 34, 56) | 80 (50, 51, 113) | 34 (39, 32, 32) |
| 130,000 | 68 (98, 63, 47) | 60 (56, 38, 75) | 68 (77, 65, 55) |
| 150,000 | 47 (50, 46, 43) | 73 (67, 75, 77) | 43 (49, 43, 35) |
| 180,000 | 84 (63, 73, 103) | 313 (211, 408, 80) | 88 (67, 94, 91) |

The third step of `large-batch` is worse than the fourth in two runs. The cause is unknown.
Kafka passed 30,000 records/s of `gateway` once, and no higher rate. Earlier measurements gave it [up to 60,000](ingest-rates.md), so a ratio from these runs would be too favorable.

## Ten minutes at 80% of the target

Commit 05e4e1f9, one verified run of `stock` each, after 60 s of warm-up.

| Store, records/s | Consumer p50 / p99, ms | Acknowledgement p99 | Intervals above 50 ms | Cores | Withheld CPUs |
|---|---|---|---|---|---|
| fixed, 88,000 | 20.5 / 26,477 | | 44 of 60 | 3.66 | 2.69 |
| standard, 52,000 | 16.6 / 32.4 | 154 | 0 of 60 | 2.69 | |
| express, 116,000 | 15.1 / 59.6 | 150 | 28 of 60 | 3.95 | 1.12 |

## The benchmark itself

- **The generator is not the limit.** With `remote.ack.enable=false` on the old write path it offered 180,000 records/s of `stock`, and handled arrivals with a p99 delay of 0.6 ms.
  That single run, after 30 s of warm-up, had a consumer p99 of 48, 111, 55 and 155 ms at 60,000, 110,000, 145,000 and 180,000 records/s.
- **The observer ran at the edges of the windows** in that run, whose last window was the worst in three of four steps. Whether it was the cause was not tested. It now begins 500 ms before the first window and ends 500 ms after the last.
- **The store is slower than its model.** The prototype's proxy discarded the bodies of tail PUTs and answered after the modeled time. This one forwards them to MinIO after the delay, so
  MinIO's time is added. The stage table has it.
- **A `batching-fleet` batch may have 256 KiB**, not a stock client's 16 KiB. The busiest connection has 1% of the records, so 900 a second at the target, and five batches of 15 records per
  round trip of 110 ms carry only 680.
- **Tail traffic is counted in the proxy**, so it needs no metric of the measured build, and includes hedged and failed PUTs.
