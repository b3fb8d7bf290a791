# The rate of a rebuild

**Problem.** [At full size](full-size-0.2.0.md), a rebuild copied 39 MB/s and took 57 s against a limit of 10, on a machine that was 29% idle. The cause was only inferred.

**Set-up.** Three brokers, the controller, the store and a generator with 3,000 live records/s shared 6 CPUs with each other and with other programs; the machine's load average was 70 to 210.
Broker 3 is killed, erased and started, and copies 1.05 GB of 133 partitions. The variants alternate in one cluster. Two new counters give the bytes and the time that the pacer holds a stream.
So much contention resembles the full-size hosts, but it makes the live p99 useless for a comparison.

## What it waited for

It copied 39 MB/s here too, and the six streams waited for `CatchUpPacer` during 85 to 90% of the copy. The follower's sync delays had a minimum of 1 to 2 ms, a median of 14 to 18 and
a p90 of 50 to 70, **whatever the rate**; a real queue, without the pacer, gave medians of 310 to 440 ms. So half of the samples exceeded the limit of 15 ms, and each took a quarter off the rate.
With a share p of late samples, the rate settles at 4 (1 - p) / p MB/s, which is the minimum.

| Pacer | Model: MB/s of 200 with such delays | Model: p90 of the queue of 16 streams on a quiet link, ms; the test allows 30 |
|---|---|---|
| Fixed limit of 15 ms | 41 | 21 |
| Slow down after 2; 4 consecutive late syncs | 64; 143 | 30; 51 |
| Add 1; 2 times the mean difference of consecutive delays to the limit | 106; 169 | 29; 42 |
| **A limit of 6 mean decreases, from 15 to 60 ms** | 154 | 20 |

**Wrong guess:** that the minimum of several samples, as delay-based congestion controls use, would do. A slow stream has a sample every 40 to 130 ms, so it reacts too late. The mean difference fails
because a growing queue raises it. Decreases are only jitter.

## Stored blocks

The follower spent 5.7 to 6.8 CPU-s of a rebuild compressing what the leader had just decompressed, and between racks the leader's shard compressed it in between. A subscription now tracks its position in the segment, and
sends the chunks that an upload would copy, as the existing block message. Smaller blocks, and the rest of a segment in which a follower resumes, still go as batches.

| | Copy, s | MB/s | The follower's segment writers, CPU-s | The follower's process, CPU-s |
|---|---|---|---|---|
| Before | 27.0, 23.8, 21.0 | 39, 44, 50 | 6.2, 5.7, 6.4 | 32, 28, 31 |
| The jitter's limit alone | 15.5, 20.8 | 68, 51 | 5.9, 6.8 | 26, 32 |
| **With stored blocks too** | 11.4, 10.5, 8.9 | 92, 100, 119 | 1.6, 1.8, 1.4 | 19, 19, 18 |
| The limit: blocks without any pacer | 5.6 | 189 | 1.3 | 17 |
| No pacer and no blocks | 6.9, 10.2 | 151, 102 | 4.9, 8.3 | 20, 24 |

The start of the process, 5 to 11 s here, comes on top. Blocks with the old pacer were not measured, and neither was the full size.

## What remains

The streams still wait for the pacer during about 80% of the copy. Two of the three runs without it had the lowest live p99 of all, 23 and 48 ms, and the third had 598. A possible cause is that the follower
then joins the ISRs only when the copy and most of the compilation have ended. That suggests no pacing while no commit waits for the follower. It was not built: the leader's link would then have no
protection, and loopback cannot show that cost. The [warm-up](warm-up.md) is unchanged, and no run here shows that a cold JVM delays no live record.
