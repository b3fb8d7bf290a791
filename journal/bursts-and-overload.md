# Bursts, overload and a cold JVM

All runs used virtual machines with 8 CPUs: three brokers on 2 CPUs each, and the controllers and MinIO, without added latency, on the other
two. The generator ran on a second such machine unless stated. These are not the conditions of `compare`. **No latency target was shown to hold.**

## burst and compressed

| Workload, records/s | p99 per 10 s, ms | Generator's mean cores of 8 | Its `schedule-p99`, ms |
|---|---|---|---|
| burst, 30,000 | 57 to 3,195 | 5.3 | 299 |
| burst, 15,000 | 19 to 455 | 4.8 | 15 |
| compressed, 50,000 | 135 to 1,638 | 6.2 | 54 |

One run each, before the changes below. The generator is not ruled out: in the bursts the warm brokers used about one of their two cores, and the
producers' network threads took more than half of the generator's CPU time. So only the brokers' profiles count.

On compressed, opening a decoder for each batch was the largest item of the event loops: 707 of 6,053 samples, more than decompression.
`ZstdDecoder` now pools its native contexts, and the item left the eleven largest (under 95 of 5,221 samples; that build had other changes too).
The suspected cause, `cpuid` in the creation of a context, was not confirmed. One-shot decompression was rejected, because it does not apply the window limit of streaming clients.

## small-fleet

At 20,000 records/s, p50 was 15 ms and p99 fell steadily from 31 to 2.6 s, with the generator at 2.1 cores. That fits the backlog of one
connection: the busiest has 1% of the records and one request in flight, so it needs a round trip under 100 / rate seconds, here 5 ms. Nothing was changed for it.

## A nearly full tail cache

After one request had written to 29,900 partitions, a 63 MB request for one partition delayed another client's writes by 2,460 ms, and its reads by
107 ms. `AppendQueue` deferred all batches in arrival order. It now keeps an eighth of the tail cache in reserve, of which each partition may use 64 KiB per tick and
followers all. The delay was then 25 ms. The allowance is renewed only after a deferred batch has advanced, or many small partitions would starve a large one.
The unit is the partition, not the producer, because a partition's batches must keep their order.

## Designs for a cold JVM, none kept

One broker restarted every 45 s under gateway at 20,000 records/s, each time with other options, on two pairs of machines in opposite orders. Seconds until the next restart:

| Design | C2's CPU time | The shard's CPU time | The shard's wait for a CPU |
|---|---|---|---|
| Defaults | 15.6, 11.8 | 16.0, 14.5 | 5.6, 3.8 |
| C2 at nice 10 | 14.3, 15.7 | 16.7, 17.2 | 5.0, 5.7 |
| C2 with `SCHED_IDLE` | 15.6, 17.9 | 17.2, 19.0 | 3.8, 4.0 |
| Less inlining (`FreqInlineSize=100`, `InlineSmallCode=1000`, `MaxInlineLevel=9`) | 8.8, 8.3 | 17.0, 17.7 | 4.7, 4.3 |
| C2 thresholds 20 times as high | 9.1, 9.6 | 21.3, 20.3 | 5.1, 4.1 |
| AOT cache from the previous process; 13 s less of load, because writing it delayed the stop | 13.1, 10.2 | 10.1, 9.3 | 3.3, 2.7 |

The guess that the compiler causes the worst second was wrong. With every compiler option, one second about 10 s after the start had a p99 of 120 to 400 ms. In one further run the
broker loaded about 520 classes in one second at that time, among them 175 lambdas and 176 classes of the Kafka protocol, probably for its first leadership. The two runs with the AOT cache had no such
peak at that time, but one had peaks of 220 ms at others. The next design is to run the leader's paths on another thread before leadership returns. It was not built.

## A consumer 30 s behind

The generator shared the brokers' machine; 3,000 partitions at 20,000 records/s, from 3 producers with `linger.ms=200`. The consumer caught up at 123 MB/s. Its thread used 5.0 CPU-seconds for a catch-up of 5.9 s,
mostly in scans of all its partitions in each `poll`, while the brokers' read threads used under a tenth of a core. But `max.poll.records=100000` did not help: 93, 122 and 101 MB/s. With their own threads for local reads, and priority
in the delivery rate, it was 90, 135 and 129 MB/s, which is no measurable gain. That change is meant for competition with replay jobs, which was not measured.

## Replay against 0.1.0

32 jobs for 15 s, with the generator on the brokers' machine; alternating pairs in MB/s. The first three precede the changes above; the others are from three machines.

| 0.1.0 | 875 | 1,178 | 1,117 | 733 | 1,049 | 1,575 |
|---|---|---|---|---|---|---|
| One queue and one memory budget | 729 | 1,206 | 770 | 717 | 805 | 1,359 |

The sum is 14% lower, so a regression is likely. Its cause was not found.
