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

The plan assumed 237 MB/s per machine, from a test of one pair. The first run, 3 brokers at 100 MB/s, had a p99 of 0.6 to 1 s with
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
