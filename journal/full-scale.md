# 45 brokers on separate machines

The goal was 1.5 GB/s on 45 brokers with p99 under 50 ms, then 500 replays during a rebuild. The throughput and the rebuild hold;
the latency does not. [the measurements of 0.1.0](measurements-0.1.0.md#full-scale) has the set-up and the results. All work on separate
machines took one hour, so most comparisons here are single runs, and the machines differ by up to 2x.

The ten-minute run and the table by cluster size used the write path of "Flush replication less often when a shard has many followers"
before it was rebased, so without the second event loop per shard. That build read its pacing intervals from a file, for the
comparisons below. The second replay run and the 9,000 partitions used a later build with every change on this page.

## Rehearsal on one machine

45 brokers, 3,000 partitions and 60,000 connections in network namespaces, at 1,500 records/s on 16 CPUs, verified at the first
attempt. The profile showed `Shard.applyTopic` in 206 of a broker's 689 shard samples: each shard compared all partitions of a topic
for every metadata entry, and the entries grow with the cluster. `PartitionList` shares unchanged chunks between images, and the method
left the profile. (The brokers ran without the optimizing compiler, which inflates that share.)

## Roofline

The estimate was 237 MB/s per machine, from a test of one pair. The first run, 3 brokers at 100 MB/s, had a p99 of 0.6 to 1 s with
idle CPUs. A C program that sends open-loop messages and waits for 8-byte acknowledgements then measured the network alone:

| Traffic of each of 15 machines, each way | Round trip p50 | p99: median machine (worst) |
|---|---|---|
| 8 peers, 56 MB/s in 4,700 messages/s | 2.2 to 7.5 ms | 12 ms (76) |
| 8 peers, 56 MB/s in 9,300 messages/s | 2.9 to 13 ms | 42 ms (92) |
| 8 peers, 280 MB/s | 11 to 513 ms | 585 ms (2,036) |
| 1 peer, 150 MB/s offered | 11 of 15 pairs carried only 38 to 102 MB/s | |

At 1.5 GB/s a broker sends 9,300 packets a second, which is about the first row. A record needs about 2.5 round trips: produce, replicate to
the slower of two followers, and a consumer's fetch cycle. With 5 ms of linger and up to 8 ms of pacing, that row allows a p99 of
roughly 40 ms. But each broker holds 6.7% of the partitions, so the worst machine sets the cluster's p99, and its round trip
alone exceeded 50 ms. The busiest pair carries 26 MB/s each way, half of what a slow pair can.

The other generators' p99 of 99 to 770 ms is still far above that floor. The rest appears to be queueing for CPUs: 2.6 of 4 were busy,
the host took another 0.1 to 0.5, and on the one machine that was checked a task was waiting 41% of the time. That was not separated
from queueing in the tunnel, so **this is not proof that the product would meet 50 ms on a real network.**

Profile of a broker at 1.5 GB/s: shards 68%, WAL 11%, uploads 9%, segment writes 4%. By operation: zstd for replication 28%, socket
writes 9%, disk writes 9%, zstd for uploads 8%.

## Designs tried for the latency

| Design | Result | Kept |
|---|---|---|
| One generator per leader, for the fewest requests | Puts 33 MB/s on one pair: p50 of 108 to 142 ms on 3 brokers. Wrong guess: the limit is per pair, not per machine | No: four generators per leader |
| Compress replication between racks | See below | Yes |
| Flush interval of 0.5 ms per stream, up to 5 ms, instead of 1 ms | See below | Yes |
| 8 ms between flushes and between fetch responses | At 1 GB/s: 6,300 packets/s, p50 28 ms and p99 85 ms on seven generators; 1 to 3 ms gave 29 and 87 ms at 0.8 GB/s | No: it needs 16 of the 50 ms |
| Brokers with 8 CPUs, so 4 shards | Twice the streams, 20,000 packets/s; p50 45 ms and p99 1.4 s at 1.5 GB/s | No |
| One shard, producer and consumer | p50 146 ms at 100 MB/s on 3 brokers, with all of a leader's traffic on one connection | No |
| CUBIC instead of BBR | No consistent difference, with or without Tierlog | CUBIC was used |
| Brokers at nice 15, below the tunnel | The round trip under load stayed at 2 to 4 ms | No |

The first design is 21f7fc4 "Run direct connections beside gateways in the load generator"; bd888d0 "Spread a leader's partitions over
several generators" replaced it. The other rejected ones were settings.

15 brokers at 375 MB/s, three alternating periods of 20 s for each row; medians over the brokers:

| | Mean produce time, ms | Sent, MB/s | Packets/s | Process CPUs |
|---|---|---|---|---|
| Both changes | 18.0, 21.6, 19.0 | 45 | 9,000 | 1.32 |
| Without compression | 17.7, 19.4, 15.7 | 82 | 9,800 | 1.07 |
| With a 1 ms flush interval | 20.8, 21.4, 20.5 | 46 | 11,800 | 1.30 |

So compression does not help the latency here, and costs a quarter of a CPU. It did help where the network was the limit: with 8 CPUs at
1.5 GB/s, 19 ms against 24 and 26. It is on by default because replication between availability zones is billed by the byte, which in
[sizing.md](../docs/sizing.md) is far more than that CPU. Each frame is compressed once per follower, on the shard; compressing a
batch once for both followers would lose the context of the neighbouring batches, and was not tried.

Not tried: replica groups of three, which would cut the peers from eight to two, and one stream per pair of brokers instead of per
pair of shards. Both reduce packets; 3 brokers reach three times the rate per broker of 15.

## Rebuild

Sixteen streams could each queue 4 MiB of catch-up on the new broker's link, in front of partitions that had already rejoined.
Keeping the broker out of every ISR until the end was rejected, since it does nothing for a reassignment onto a serving broker.
`CatchUpPacer` lowers a stream's rate when the follower's sync delay rises 15 ms above its minimum.

One erased broker of 15 at 375 MB/s, once with each design; p99 per 10 s from the erasure on:

| | Rebuild | p99, ms |
|---|---|---|
| Unpaced | about 15 s | 655, 709, 2,785, 729, 100 |
| Paced | about 40 s | 287, 317, 4,063, 102 |

The pacer halves the p99 during the copy. The peak in both rows is not explained; leadership then still returned to a cold JVM within
seconds. The evidence for the pacer is therefore weak, apart from its model test.

## The void run

The first replay run failed verification on one of 45 generators. Its rebuild took 43 s. Two faults combined:

1. **Shards stalled for 0.3 to 1.1 s on most brokers** while caches and upload buffers first filled, and about 1,500 followers left their
   ISRs. Netty zeroes a new 4 MiB pool chunk under its arena's lock; fresh pages are slow on these machines, and the thread was often a
   low-priority one. Without the zeroing (`JvmOptions`), 400 MiB of chunks take 80 ms instead of 1,263. In one cluster with both settings, the
   shards of two brokers waited 7 and 11 ms for such locks in 130 s, against 149 and 437 ms. In the second run the median broker's
   longest stall was 0.1 s instead of 0.4 s, and the worst 0.6 s; followers still left ISRs about 850 times.
2. **The consumer of the busiest partition fell out of the tail cache and never caught up**: it then read 2 to 3 of the 17 MB/s.
   Its fetches returned at once with other partitions' records, so the cold partition got one read per two round trips, on a
   congested pair. About 70 s after the record at its position was written, it got `OFFSET_OUT_OF_RANGE` under the 60 s retention, and
   stopped; the verifier counts what it never read as lost. That age is estimated from the rate; the log start offset was not recorded.
   The next read now starts when a result is taken, for local segments too.

The second run kept 300 s, so that a slow consumer is still verified, and passed. It does not show the second change's gain, because
there the producer fell behind. With 9,000 partitions the busiest one was again 57 s late, while the other generators overloaded the
cluster. The catch-up was then [measured and improved on one machine](replay-rebuild.md#a-lagging-live-consumer), but not again at this scale.

The change of the test was reviewed separately, from the results of both runs. The verifier was the same, so the second run is as strict about
loss. Its slowest record arrived after 25 s, so it did not need the longer retention. But it also measured 160 s instead of 300 s, and no live
record could expire in it: it does not test retention during a rebuild. In the first run, all violations were those of the one consumer. Its last
records arrived 60 to 67 s late, which fits a correct expiry; the 1.2 million that it did not read were never verified.

## Three and twelve brokers with demotion and replica groups

Neither size met 50 ms; [measurements-after-0.1.0.md](measurements-after-0.1.0.md#separate-machines) has the figures. The relay, which is the floor, did not meet it reliably either.

With 12 brokers, two disturbed machines were replaced first, and the host of another then withheld 1.8 to 2.5 CPUs. In the last two runs its group's mean Produce time was 22 to 27 ms,
against 6 to 8 ms elsewhere. Six of the twelve generators had a p99 of 26 to 53 ms, the others 82 to 162 ms. A machine had about 4 CPUs busy: shards 1.75, WAL
0.4, uploads and connections 0.1 each, and most of the rest outside the broker. With 3 brokers, 2.65 of 4 were busy: shards 0.97, WAL 0.14, uploads 0.13.
A sync took 0.3 to 0.6 ms on undisturbed machines.

The two designs tried are [demotion](demotion.md) and [replica groups](replica-placement.md#groups-of-three). Kafka was not run on these machines, and the 45 brokers were not repeated.

## What sets p99 on machines with 8 CPUs

Commit 5e2e89d8 with temporary switches, at 33 MB/s per broker in three racks. Every run that has a figure was verified.

**The hosts withhold 0.1 to 3.8 of a machine's 8 CPUs, and the disturbance moves.** One broker's machine lost 2 to 3.8 CPUs for 18 s, and under 0.1 half a minute later; another then lost 3.
With three brokers, the median p99 of a second was 25 ms while no machine lost more than one CPU, 38 ms at one to two, and 90 ms above two. With twelve brokers, some machine lost over two CPUs in every second.
The relay had 24 ms in one quiet run of 10 s, and then 142, 67 and 111 ms on three, twelve and six machines. Tierlog had 196 ms on the twelve, over all variants of the table.

A trace of the commits that took over 50 ms showed a local sync of at most 6 ms in those that were read. They waited for one follower, mostly in both directions of one pair of machines at once.
Collections paused a broker for under 0.1% of the time.

A broker's machine had 3.3 CPUs busy and 85,000 context switches a second. The process's samples: shards 60%, segment writes 14%, WAL 13%, connection loops 4%, tail uploads 4%.
Within the shards: compressing frames 21%, epoll 17%, socket writes 10%, decompressing 9%, waking other threads 8%.

Variants alternated every 3 s in one cluster, and the first second of each period was dropped. A cell has the busy CPUs of a broker's machine, then p50 / p90 / p99 in ms.

| Variant | 3 brokers, 20 s each | 12 brokers, 16 s each |
|---|---|---|
| Defaults | 3.01; 26 / 71 / 158 | 3.30; 24 / 69 / 247 |
| 2 ms between flushes and between syncs, and 4 between fetch responses | 2.71; 24 / 51 / 115 | 3.04; 24 / 56 / 202 |
| No WAL bypass | 3.04; 26 / 55 / 120 | 3.29; 26 / 70 / 179 |
| No frame compression | 2.85; 28 / 96 / 225 | |
| All three | 2.56; 27 / 84 / 369 | |
| 3 ms and 5 ms, and no bypass | | 2.92; 24 / 59 / 176 |

The shard count needs a restart, so two clusters of six brokers shared the machines, and the load changed between them every 4 s. A cell has the busy CPUs, p50, and the p99 of each of six periods.

| | 4 shards | 2 shards |
|---|---|---|
| Defaults | 3.36; 24; 45 to 463, median 80 | 2.84; 20; 46 to 118, median 78 |
| The shards alone on four CPUs | 3.35; 25; 54 to 94, median 71 | 2.74; 25; 50 to 250, median 96 |
| 2 ms intervals | 3.08; 25; 47 to 258, median 68 | 2.64; 21; 41 to 159, median 54 |
| Both | 3.05; 24; 44 to 251, median 62 | 2.66; 22; 42 to 183, median 57 |

With both clusters loaded at once, by mistake, four shards had the lower p50 in all four rows: 30 to 39 ms against 33 to 46. One shard had a p99 of 218 ms in a run of its own.

**No default changed.** Longer intervals save about 8% of the CPU time and two shards 15%, and together they probably lower p99 a little. But that is within the spread of one variant, longer intervals
lengthen the round trip that [busy producers need](latency-targets.md#burst), and two shards already run half of the time at this rate.

Wrong guesses:

- **Demote a machine whose host withholds CPU time.** Not built: a demotion lasts at least 30 s and covers one rack, and the disturbance moves sooner and hits several machines at once.
- **BBR's probe of the round trip**, which shrinks a connection's window for 200 ms in every 10 s. A few stalls were 10.2 s apart, but their autocorrelation has no peak there, and 600 samples found no such window.
- **The tail upload's burst in each second.** The autocorrelation has no peak at 1 s either.

A rehearsal on the twelve machines ran 132 replay jobs at 290 MB/s and destroyed a broker. It was fenced after 1.0 s, and the gap of 3.2 s was the clients' request timeout of 3 s. p99 was then 80 to 180 ms per 10 s, no
higher than without replay. Just before the fault another broker was demoted, with a round trip of 28 ms, and its partitions' latency reached 2.7 s.

## Twelve and 45 brokers with 8 CPUs, at b2a9327a

The traffic is that of [0.1.0](measurements-0.1.0.md#full-scale), with default broker settings and the machines' default TCP, BBR. The store adds 30 ms, throttles 1% of the requests, fails 0.5% and resets 0.5%.
**The hosts were more disturbed than in any earlier run, so these latencies compare with neither 0.1.0's nor 50 ms.**

### Twelve brokers

No machine was replaced. Two brokers' machines lost 3.6 and 5.5 of their 8 CPUs; the second was demoted, and the first, in another rack, therefore could not be. Tierlog's runs are consecutive steps of 60 s in one cluster.

| | p50 / p99, ms | |
|---|---|---|
| The relay, 20 s, while the brokers started | 51 / over 10,000 | A second run failed to start |
| Tierlog | 40 / 26,477 | One generator was up to 60 s behind; ten of the others had 38 / 782 |
| | 44 / 287 | Ten generators |
| | 47 / 2,654 | Ten generators |
| Kafka 4.4, 40 s | 7,897 / 41,419 | Ten generators; it delivered two thirds of their rate |

Two generators' machines were destroyed by mistake before their later results had been copied, the one that was behind among them. So the last three rows are too favorable and only partly verified. Every result that was copied was verified.

### 45 brokers

Of 54 machines for brokers and 50 for generators, the nine and five that lost the most CPU time under the relay were left out; one of the nine later replaced the destroyed broker. A first start ran only ten generators for two minutes, through a
fault in the measuring script; the run below used the same cluster and topic, with a retention of 90 s.

| Ten minutes at 1.5 GB/s | |
|---|---|
| Verification | **Void.** 44 generators verified their 870 million records; one stopped after 414 s |
| Live p50 and p99 | 40 and 1,614 ms. Without that generator 40 and 831 ms, and 214 to 2,818 ms per 10 s |
| The relay for 20 s afterwards, which is the floor | 29 and 1,869 ms. It does not compress, and so sends more bytes |
| CPUs that the hosts withheld from a broker | Median 1.6, from 0.2 to 3.4 |
| A broker's CPUs | 2.2 for the process, 3.3 for the machine |
| Control plane | The active controller used 0.44 CPUs, fenced no broker, and demoted six times; 132 resignations of a leader |

Samples of three brokers: shards 52%, segment writes 17%, WAL 13%, connection loops 6%, the metadata client and its probes 3%, cold reads and downloads 2%, uploads of segments and tails 2%.
Within the shards: compressing frames 24%, epoll 14%, decompressing 9%, sending frames 6%. Each frame is still compressed once for each follower.

**The void generator** had the busiest partition, with 17 MB/s. From second 230, for about 50 s, its machine lost over 2 of 4 CPUs, and that of the partition's preferred leader 4.7 of 8. The producer fell 14 s behind and had recovered by second 316.
**The consumer never recovered.** It read that partition at about half of its rate, also after the other partitions' median latency was back at 0.1 s. It got `OFFSET_OUT_OF_RANGE` at a record that had been scheduled about 95 s earlier,
which fits a correct expiry; the log start offset was not recorded. The 1.6 million records that it did not read, in all its partitions, count as lost and were never verified.

That is the second fault of [0.1.0's void run](#the-void-run) again, at 8 to 11 MB/s instead of 2 to 3. The cause was not established. The suspect is that a fetch takes at most one bounded read of a cold partition, and returns without waiting for it
if other partitions have records, so that the rate falls with the round trip. Another generator with a busy partition was 15 to 23 s late for three minutes, and recovered.

| 70 s at 1.5 GB/s with 500 replay jobs, one broker destroyed | |
|---|---|
| Verification | Passed: 105 million live records, none unsent |
| Replay of 60 GB, 2.2 MB/s per job | 1,089 MB/s; the slowest job 1.9 MB/s |
| Live p50 and p99 | 60 and 2,392 ms; per 10 s 5,865, 6,291, 1,237, 1,278, 1,655, 1,065 and 778, with the fault late in the second interval |
| Failover | Fenced after 1.0 s; gaps of 3.1 to 3.4 s, with a request timeout of 3 s |
| The longest gap of the run | 10.2 s, before the fault, in a group of which two machines lost over 4 CPUs each |
| Rebuild of 432 replicas, from the start of the empty replacement | 49 s. The load ended 2 s earlier, when about 20 were outstanding |
