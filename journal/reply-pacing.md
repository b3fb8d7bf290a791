# Pacing Produce responses, and the order of one connection's requests

**Decision.** `ResponsePacer` delays some Produce responses of a client with five requests in flight, so that it gets a free slot at regular intervals. It stops when batches are full, and when waiting does not make
requests larger. `RequestQueue` lets writes pass requests such as Metadata, and lets thousands of offset commits wait for the bucket together.

## The problem

Consumers no longer wait for the bucket, but acknowledgements do. A stock producer has five requests in flight per broker. One PUT completes several of them together, the producer uses those slots within its
`linger.ms`, and then sends nothing until the next confirmation. Its records wait in the client, and that wait is in the consumers' latency.

A prototype on 5d182ba3 showed it, with three brokers of 2 CPUs on a machine that was not quiet, in steps of 5 or 6 s. The load was 8 stock producers at 20,000 records/s. Its rule was Quantile, below, at 0.9 unless stated. Cells have the
p50 and the p99 of each round in ms, and the worst p99 for acknowledgements. † marks the most disturbed series.

| Store | Changes | Consumer | Acknowledgement |
|---|---|---|---|
| Fixed 30 ms | None | 83/124, 112, 117 | 82/124 |
| | Pacing alone | 69/99, 91, 97 | 80/104 |
| | Reads at the high watermark | 16/53, 51, 47 | 82/123 |
| | Those, and pacing | 12/31, 24, 22 | 77/109 |
| | Those, and a PUT every 25 ms | 11/27, 27, 25 | 55/71 |
| | All three | 12/22, 22, 20 | 65/78 |
| Standard | Reads and pipelined PUTs† | 33/283, 185 | 126/436 |
| | With pacing† | 31/72, 82 | 232/389 |
| | Without pacing; objects repeat 4 predecessors† | 23/110, 95 | 90/191 |
| | Pacing at 0.98; objects repeat 2 | 17/36, 35, 36 | 123/168 |
| Express | None | 35/70, 57 | 33/68 |
| | Pacing alone | 39/58, 125 | 48/147 |

On the 30 ms store, the time in the client's queue and socket fell from 12.2/56.8 to 6.7/15.3 ms with all three, and the response's rose from 1.3/5.1 to 11.5/28.9 ms.

Pacing has a price. A client's limit is its records in flight, divided by the round trip and by its busiest partition's share, and pacing lengthens the round trip. These limits are calculated, in thousands of records/s, for the
store's mean plus 4 ms, and then with the wait at 40 PUTs a second:

| Load | 30 ms: 36; 50 ms | Standard: 59; 70 ms | Express: 11; 25 ms |
|---|---|---|---|
| `stock` | 183; 131 | 111; 94 | 600; 263 |
| `stock` with only `batch.size=262144`: 32 MiB hold 128 batches for 200 partitions | 34; 25 | 21; 18 | 110; 49 |
| `gateway` | 37; 26 | 22; 19 | 120; 53 |
| `fleet` | 13.8; 10.0 | 8.4; 7.1 | 45; 20 |

## The rules

| Rule | Minimum interval between two responses of a connection |
|---|---|
| Constant | 20 ms |
| Reserve | 30 ms, divided by the complete responses |
| Quantile, the prototype's | A fifth of the 0.98 quantile of the Produce time; half of that behind a batch of 14,000 bytes |
| **Horizon** | The complete responses are spread over the time until the first incomplete request will probably complete: its start, plus the mean duration, plus three mean deviations. None is delayed to make an interval shorter than 20 ms, or longer than 50 ms |

Horizon also has these conditions:

- **The window is five.** A connection that has ever had six requests in flight is not paced. If the client leaves a free slot unused for 20 ms, everything is sent, so a flush does not wait.
- **Batches are not full.** `BatchLimit` learns `batch.size` from the largest recent batch. Each consecutive full request removes a quarter of the delay.
- **Waiting makes requests larger.** `RequestGrowth` regresses the record count, relative to the current rate, on the interval. That one statistic excludes devices with one record per request, librdkafka's one partition per request, and most threads that wait for their acknowledgements.
- **Every request in flight** is a non-transactional `acks=all` write to topics with `remote.ack.enable`, without an error or a quota delay. Anything else, and a closing listener, sends the delayed responses at once.

**All figures below are from a model in virtual time**, `ProducerModel` and `StoreModel` in the server's tests: three seeds of 30 s, a PUT every 20 ms, objects that repeat two predecessors, independent PUT times, about 5 ms from the socket to the consumer, and
no CPU limit. Cells have the range of the consumers' p99 and the worst acknowledgement p99 in ms, or records/s. `PacingComparison`, which has the other rules, is in c5e8c563, and a6bd40ea removes it. The table and the next one precede the [two corrections](#what-the-first-model-missed).

| Load, store, records/s | None | Constant | Reserve | Quantile | Horizon |
|---|---|---|---|---|---|
| `stock`, fixed, 110,000 | 35 to 36; 79 | over 2,000; over 2,000 | 539 to 568; 630 | 21; 72 | 26; 75 |
| `stock`, fixed, 130,000 | 37 to 38; 80 | over 2,000; over 2,000 | 1338 to 1508; 1577 | 30 to 101; 148 | 28 to 29; 76 |
| `stock`, fixed, 150,000 | 46 to 70; 110 | over 2,000; over 2,000 | over 2,000; over 2,000 | 652 to 705; 750 | 45 to 70; 110 |
| `stock`, standard, 3,000 | 56 to 60; 134 | 31 to 33; 144 | 38 to 40; 139 | 34 to 35; 146 | 52 to 55; 148 |
| `stock`, standard, 10,000 | 69 to 73; 145 | 30 to 31; 142 | 37 to 38; 139 | 33; 146 | 34; 148 |
| `stock`, standard, 65,000 | 75 to 80; 151 | 37 to 39; 147 | 38 to 39; 139 | 35 to 36; 144 | 34 to 38; 149 |
| `stock`, standard, 80,000 | 77 to 82; 152 | 805 to 965; 1058 | 53 to 68; 157 | 39 to 40; 143 | 42 to 44; 149 |
| `stock`, standard, 95,000 | 79 to 82; 153 | 1763 to 1967; over 2,000 | 609 to 804; 878 | 67 to 106; 180 | 51 to 54; 149 |
| `stock`, standard, 65,000; one predecessor repeated | 96 to 100; 180 | 71 to 87; 215 | 55 to 62; 174 | 45 to 53; 185 | 44 to 53; 201 |
| `stock`, standard, 30,000; none repeated | 193 to 261; 449 | 158 to 218; 445 | 156 to 224; 437 | 124 to 183; 441 | 113 to 161; 455 |
| `stock`, express, 145,000 | 22; 46 | over 2,000; over 2,000 | 224 to 345; 386 | 17 to 18; 57 | 22; 47 |
| `batching-fleet`, standard, 90,000 | 58 to 59; 129 | 28; 138 | 34; 131 | 29; 139 | 39 to 40; 138 |
| `fleet`, fixed, 10,000 | 15 to 18; 63 | over 2,000; over 2,000 | 331 to 554; 619 | 132 to 293; 346 | 15 to 18; 63 |
| librdkafka, 16 partitions, standard, 20,000 | 15; 121 | 15; over 2,000 | 15; 133 | 15; over 2,000 | 15; 121 |
| Idempotent librdkafka, 16 partitions, standard, 20,000 | 255 to 260; 323 | 326 to 332; 431 | 289 to 298; 381 | 263 to 274; 347 | 255 to 260; 323 |
| Java, one partition, standard, 5,000 | 1294/s | 765/s | 929/s | 1068/s | 1294/s |
| 1 waiting thread with 0 ms of work, standard | 16/s | 16/s | 16/s | 16/s | 16/s |
| 10 waiting threads with 5 ms of work, standard | 149/s | 83/s | 101/s | 84/s | 133/s |
| 50 waiting threads with 5 ms of work, standard | 738/s | 411/s | 497/s | 414/s | 720/s |
| 200 waiting threads with 20 ms of work, standard | 2195/s | 1500/s | 1756/s | 1916/s | 2119/s |
| 200 waiting threads with 100 ms of work, standard | 1150/s | 942/s | 1035/s | 1053/s | 929/s |

Quantile is as good for the benchmark's producers, and better at low rates, but every rule without the conditions costs some other client a large part of its throughput. No rule makes up for slow PUTs that delay the later ones.

## What each part gains

Variants of Horizon, one seed each, as the consumers' p99 on the standard store.

| Change | Result |
|---|---|
| Never yielding to full batches | 139 ms at 65,000; 296 ms at 110,000 on the fixed store |
| No delay at all after one full batch, with an estimate that decays in 512 requests | 55 ms at 65,000. **Wrong guess:** the largest batch follows a slow PUT, so it looks full exactly when pacing is needed |
| Yielding in quarters; decay in 4,096 requests | 33 ms |
| Two mean deviations instead of three | 40 ms, and acknowledgements 15 ms earlier at the median |
| A fifth of the horizon as a constant interval | The same, but on the express store the median acknowledgement takes 43 ms instead of 26 |
| A target interval of 25 ms; of 15 ms | 46 ms; 33 ms, with later acknowledgements on the fixed store |
| No `RequestGrowth` | 50 threads that wait for acknowledgements send 397 records/s instead of 727, and idempotent librdkafka's median rises from 103 to 159 ms. `batching-fleet` has 33 ms instead of 40 |
| A minimum elasticity of 0.3, 0.5 or 0.7 | 200 threads with 20 ms of work send 1,468, 1,783 or 2,173 records/s; 2,175 without pacing |
| Counting free slots as complete responses | 50 ms at 65,000: the Java client uses a free slot within 5 ms |

## What the first model missed

The first benchmark of real brokers had a median pacing delay of 0.1 ms and a consumer p99 of 89 ms at 45,000 records/s on the standard store, two seconds after a step at 110,000. The model had constant rates and a constant network delay. With both varied, it showed two faults:

| Fault | Correction | Consumer p99 on the standard store, two seeds |
|---|---|---|
| After a change of rate, the regression mixed two lines, found no slope, and stopped the pacing for seconds | Divide each record count by the rate of the last 16 requests | 49 to 51 ms, then 36 to 37, with steps between 25,000 and 62,500 records/s |
| A delay of the client's thread looked like a flush, and released every response | 20 ms instead of 8 to use a free slot | 51 to 54 ms, then 44 to 48, at 45,000 records/s with a transit p99 of 10 ms |

**Wrong guess:** that the jitter of arrival times had flattened the slope. Removing the regression changed nothing under jitter, and hysteresis only cost waiting threads their rate.

The model now has a transit time with a median of 0.7 ms and a p99 of 5 ms. With it, and the corrections:

| Load, store, records/s | None | Quantile | Horizon |
|---|---|---|---|
| `stock`, fixed, 110,000 | 40; 87 | 24; 76 | 29; 79 |
| `stock`, fixed, 130,000 | 42 to 44; 92 | 158 to 208; 254 | 36 to 39; 83 |
| `stock`, standard, 65,000 | 77 to 81; 152 | 37 to 38; 145 | 37 to 39; 150 |
| `stock`, standard, 80,000 | 78 to 83; 154 | 41 to 43; 145 | 44 to 46; 151 |
| `stock`, express, 145,000 | 24; 49 | 20; 58 | 23 to 24; 49 |
| `batching-fleet`, standard, 90,000 | 59 to 60; 131 | 31; 140 | 40 to 41; 139 |
| 10 waiting threads with 5 ms of work, standard | 147/s | 83/s | 146/s |
| 200 waiting threads with 100 ms of work, standard | 1140/s | 1045/s | 923/s |

With a transit p99 of 20 ms, as on brokers without spare CPU time, no rule stays under 50 ms.

## On real processes

One run each, on a heavily loaded machine, with one PUT in flight, a 30 ms store, and a Java producer at 2,000 records/s over 12 partitions. The mean of the `pacing` stage was 30 ms for a default topic, 0.007 ms with `remote.ack.enable=false`,
and 0.014 ms in transactions. That shows which writes are paced; it is no latency figure.

## What remains

- Threads that wait for each acknowledgement look like independent arrivals if they work for about as long as they wait. They then lose up to a fifth of their rate.
- Around 100 records/s per connection, requests hold one or two records, so pacing is mostly off while the window already fills. On the standard store the p99 is then 49 to 55 ms.
- Windows of two to four, and above five, are not paced.

## Other requests between writes

Any request but Produce waited for all earlier responses and blocked the later requests, so Produce, Metadata, Produce was answered after 39, 39 and 78 ms.

Metadata, ApiVersions, FindCoordinator, descriptions of the cluster, its topics and its settings, telemetry, and InitProducerId without a transactional id now let later writes start. Such a request itself **starts only when it is first in
the queue**. Running it at once was rejected: its response, which can have megabytes, would wait outside every budget, and would be stale behind a `NOT_LEADER_OR_FOLLOWER`.

Logins, transactions, administrative changes, Fetch and ListOffsets still run alone, because a client can observe their order relative to its writes. A commit waits for earlier writes; a write does not wait for an earlier commit.

## Offset commits

librdkafka sends any number of asynchronous commits on the connection that carries its heartbeats. At most 128 were in flight, so a connection completed 520 a second on a 100 ms store. At 1,000 a second the heartbeats queued behind them, and the member lost its
partitions after 78 to 95 s. Without `remote.ack.enable` each commit waited for the previous one's replication, which allowed 718 a second.

- The next commit starts as soon as the previous one is in the queue of the coordinator's shard, in the same task. The refusal of an abandoned connection depends only on its accept time, so it does not need the earlier commit's result.
- Memory limits the commits in flight, instead of their count. Beyond the first 128 they are charged to the request budget, of which they leave half to producers.
- A commit drops the preceding one for the same partitions from the same log entry, and the commits of one entry share one wait for the bucket.

Rejected: answering a heartbeat ahead of the commits, because responses must be in order; and counting a commit as a heartbeat, because librdkafka also ends the session on its own side when no heartbeat is answered.

Also rejected: running only the last of several buffered commits, and copying its response to the others. That would lift every limit on the rate, but the coordinator would not know the skipped commits, and so could not refuse
[their retry behind a later one](bugs/repeated-commit-replaces-later-one.md).

One run each of a librdkafka consumer that commits after every record, on a heavily loaded machine, with one PUT in flight:

| Commits/s | Store | Broker memory | Duration | Completed/s | Slowest commit |
|---|---|---|---|---|---|
| 1,000 | 100 ms | 1 GiB | 150 s | 997 | 439 ms |
| 4,000 | 30 ms | 1 GiB | 30 s | 3,982 | 482 ms |
| 4,000, `remote.ack.enable=false` | 100 ms | 1 GiB | 30 s | 3,999 | 335 ms |
| 10,000 | 100 ms | 4 GiB, the default | 30 s | 9,788 | 725 ms |
| 10,000 | 100 ms | 1 GiB | 30 s | **4,623** | 16 s, and growing |

So a limit remains: the commits that fit the memory, per wait for the bucket. A consumer that stays above it still delays its heartbeats. Through a reader, each commit also waits for one round trip to the coordinator.
