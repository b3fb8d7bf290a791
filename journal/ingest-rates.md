# Ingest rates after 0.1.0

The targets were 8 times Kafka's rate on fleet, 4 times on gateway and 3 times on bulk, with no other load slower than on 0.1.0. All runs are
verified and, except the profiles, come from a 32-CPU virtual machine that ran nothing else. Cores are the sum over three brokers, of 6.

## What stops 0.1.0: disk bytes

One ladder each, before [compressed segments](compressed-segments.md): 55 s of warm-up, then two windows of 6 s per step. Each cell has the p99 of both windows in ms, and the cores.

| Gateway, records/s | 80,000 | 115,000 | 145,000 | 180,000 | 230,000 |
|---|---|---|---|---|---|
| 0.1.0 | 17, 16; 2.6 | 174, 6,160; 2.4 | 62, 2,212; 2.8 | 13,238, 8,159; 1.5 | 11,928, 9,372; 1.5 |
| 8a4d2e60 | 20, 14; 2.7 | 8,782, 6,455; 1.3 | 32, 4,817; 2.4 | 13,107, 8,225; 1.3 | 13,107, 9,110; 1.3 |

| Fleet, records/s | 60,000 | 80,000 | 95,000 | 110,000 | 125,000 | 140,000 |
|---|---|---|---|---|---|---|
| 8a4d2e60 | 17, 15; 3.9 | 16, 18; 4.3 | 1,106, 38; 5.1 | 1,278, 5,145; 3.9 | 2,916, 1,204; 5.6 | 13,042, 7,832; 2.6 |

0.1.0 failed every fleet step in a run from which the host withheld 770 CPU-seconds. The failing steps use less CPU time than the passing ones, so the
threads wait, and at the highest steps both versions deliver 95 to 135 MB/s, which is 570 to 810 MB/s of disk writes. Sync times were not recorded. Both workloads first
stalled when about 16 GB had been written to segment files, so the guess was that a smaller set of files would avoid the stalls. It was wrong: with 8 MiB segments, fleet still stalled from 70,000 or 85,000 records/s.

## CPU profiles

Commit 8a4d2e60 on a machine with a load average near 200, so only the shares count. One broker, 30 s.

| Share of the samples | Fleet, 40,000 records/s | Gateway, 50,000 |
|---|---|---|
| Connection loop; the part of that in socket writes | 30%; 14% | 6% |
| Shard; the part of that in tiering evaluations | 36%; 2.3% | 38%; 3.4% |
| JIT compiler | 10% | 19% |
| Uploads, mostly zstd, with the S3 client | 11% | 20% |
| WAL, segment and checkpoint threads | 11% | 12% |

- **Tiering in rotation (kept).** Under load every log changes within 20 ms, and each was evaluated that often, and again with each metadata change.
  A round now takes 32 replicas or a tenth of them, in the order of their changes, and all under disk pressure. With 200 replicas that is a sixth of the
  evaluations. Its own gain was not measured; the profile bounds it at 3% of the CPU time.
- **Chained tasks do not yield (fixed).** Netty checks its task quantum only every 64 tasks, so the short tasks of a tail collection copied all its batches
  without a poll between them. They are timers now. This was found by reading the code, and not timed.

## Other loads against 0.1.0

Commit 251091da with both changes, so with tail objects and without compressed segments. Three alternating runs. The 800 KB load ran beside the next two, on other CPUs.

| Load | 0.1.0 | 251091da |
|---|---|---|
| 800 KB records at 20 per second: worst p99 per 10 s, ms | 24, 25, 20 | 23, 22, 22 |
| Its cores; its uploads in MB/s | 0.26 to 0.28; 0.9 to 1.2 | 0.48 to 0.54; 5.5 |
| One partition at 20,000 records/s: worst p99 per 10 s, ms | 10, 10, 9 | 10, 11, 10 |
| Its cores; its uploads in MB/s | 1.08 to 1.16; 4.4 to 4.8 | 1.24 to 1.33; 9.1 to 9.5 |
| Restart at 5,000 records/s: seconds until it serves | 4.22, 4.13, 4.04 | 5.01, 4.76, 4.80 |
| 32 replay jobs for 12 s, MB/s | 1,339, 1,454, 1,498 | 1,266, 1,268, and 613 while the host withheld CPU time |

- **One partition** shows no regression with 2 CPUs per broker. The [earlier p99 of seconds](interval-polling.md#other-loads-against-010), on shared machines with one CPU per broker, was not repeated there.
- **CPU time** is higher because more is uploaded: each record now also goes into a tail object. The compiler adds 0.1 cores.
- **Restart is 16% slower, and stays so.** A profile of three starts has 23% more samples, spread over class loading (20% more), lambda linkage (33%)
  and the compiler. The largest new item is the early load of the native libraries, at 0.15 s. A [class data archive](restart.md#why-there-is-no-archive) would gain more than was lost.
- **Replay is 13% slower, and stays so.** Both versions saturate the CPUs, and their cold-read and download threads take the same time per byte. The compiler has
  1.1 to 1.2 cores instead of 0.9 to 1.0, and tail objects take a part. The guess was the chunk cache, which is 15% smaller, but both download 0.22 bytes per byte.

## The cost of tail objects

One ladder each with 8 MiB segments, on 9dcccc0c and 251091da, both with the rotation. The tail's threads took 0.32 cores at 85,000 fleet records/s and 0.33 at 110,000 gateway records/s,
where the brokers used 2.75 cores instead of 2.42. The disk stalled in all four ladders: only the first step passed without tail objects (70,000 and 80,000), and none with them, although gateway's
p99 at 110,000 was 52 and 30 ms with them, and 101 and 60 without. So these runs do not establish their cost in rate.
