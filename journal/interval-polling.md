# Interval polling, CPU halves and shorter commit intervals

## Problem and roofline

0.1.0 failed the fleet workload above about 90,000 records/s with one of six cores idle. In a profile at 60,000 records/s, the connection
loop had 39% of the samples (20.5% in `send`), the shard 37%, uploads 7.5% and the WAL 6.6%. `send` is the TCP stack and the client's wake-up:
only 1.8 of its points lie outside `tcp_sendmsg`, so fewer system calls cannot gain much.

A record now costs 40 µs at 130,000 records/s, against 56 µs at 90,000 before, so the CPU roofline is 150,000 records/s. The round trip binds
first: the busiest connection needs 4 ms at 125,000. At 130,000 the cluster delivered the rate with a p50 of 15 ms, and no variant met the p99.

## Options

Variants alternated in one running cluster, for 4 s each, on a machine that also ran other jobs. Uploads varied between the steps, so only large
differences count. Cores are the median for the shards, connection loops and WAL threads of three brokers. A row includes the kept rows above it.

| Records/s | Change | Cores | p99 of each step, ms | Kept |
|---|---|---|---|---|
| 90,000 | None | 4.20 | 350, 332, 51 | |
| | The connection loop polls every 4 ms | 4.00 | 209, 31, 45 | yes |
| | Its time slice is 3 ms instead of 0.3 | 3.96 | 108, 80, 39 | yes |
| | Fetch responses every 10 ms instead of 4; p50 rises by 2.5 ms | 3.90 | 34, 30, 35 | yes |
| | Polls every 8 ms; p50 rises by another 2.5 ms | 3.89 | 36, 32, 35 | no |
| | No interval between WAL syncs | 4.05 | 37, 53, 60 | no |
| | io_uring with a buffer ring, in its own run | 3.79 | 4,047, 225, 187, 35 | no |
| 110,000 | None | 4.11 | 1,606, 222, 49 | |
| | The shard polls every 0.25 ms | 4.06 | 397, 252, 106 | no |
| | Flushes and syncs every 1.6 ms instead of 1 | 3.95 | 377, 143, 328 | no |
| | Huge pages and compact object headers, in its own run | 4.00 | 4,260, 721, 96, 54, 34, 63 | no |
| | A 10 ms time slice, with polls every 6 ms | 4.08 | 138, 35, 37 | the slice |
| | Flushes and syncs every 0.5 ms, with the 3 ms slice | 4.14 | 43, 30, 53 | yes |
| 125,000 | None, with 0.4 ms | 4.17 | 3,965, 590, 246, 105 | |
| | The connection loop at nice 5 | 4.35 | 240, 179, 60, 92 | no |
| | The shard and the connection loop on different CPUs | 4.39 | 31, 39, 120, 389 | yes |

The first step of each run, with a p99 of seconds, includes the backlog of the warm-up. io_uring (b85ecce, removed in fb6e659) saved 3% at most, which is
within the variation, and had a p50 of 15 to 22 ms against 13 to 14. The wrong guess was that longer commit intervals would help by saving CPU time.

Not built: WAL preallocation, since a loaded WAL already overwrites recycled files, and a longer tiering interval, which has 1.6% of the samples.

## Decision

Every change applies only under load.

- The poll interval grows between 8,000 and 20,000 requests/s on one loop. A producer that waits for each response would look infrequent because of it,
  so its idle time classifies it.
- While a loop has an interval, it and its shard use different halves of the process's CPUs. Single CPUs would collide between brokers on one machine.
- Above 50,000 batches/s, commit intervals shrink with the rate, to 0.4 of their length. A shard whose fastest commit takes 3 ms keeps the full
  intervals, because on separate machines with expensive packets longer intervals were better. That threshold was not measured on such machines.

## Other loads against 0.1.0

Commit be2190d, on 8-CPU machines with one CPU per broker and segments of 2 to 4 MB; medians of three alternating runs of 30 s, all verified.

| Load, records/s | CPU time against 0.1.0 | p99 of 0.1.0, ms | p99 |
|---|---|---|---|
| 100 random bytes, 40,000 | 1.07 | 20 | 23 |
| 800 KB, 20 | 1.24 | 29 | 33 |
| Fleet on a 100 ms clock tick, 6,000 | 0.95 | 79 | 30 |
| gzip, 4,000; snappy and lz4, 10,000 | 1.05; 1.17; 1.10 | 27; 15; 16 | 24; 18; 15 |
| One partition, 20,000 | 1.04 | 30 (12 to 64) | 1,409 (17 to 4,522) |
| 1,000 partitions, 3,000 | 1.05 | 42 | 53 |
| A lagging consumer, 10,000 | 1.07 | 63 | 69 |
| TLS, 10,000 (two runs of the new commit) | | 18 | 19 and 21 |
| Restart, 5,000: serving after 11.2 s against 8.4 | 1.09 | 92 | 213 |

One partition needs a round trip of 3 ms at that rate. On an idle machine with 2 CPUs per broker, c1e4453 had 23 and 28 ms, and 15 s in a run from which the
host withheld 170 CPU-seconds; 0.1.0 had 29, 41 and 153 ms. Gateway at 30,000 records/s took 82.6 (80.6 to 84.0) CPU-s/GB there, against 79.4 (78.4 to 80.8).
Profiles show no single cause: the metadata client, the health probes and the compiler each have more samples.
