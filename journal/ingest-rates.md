# Ingest rates after 0.1.0

The targets were 8 times Kafka's rate on fleet, 4 times on gateway and 3 times on bulk, with no other load slower than on 0.1.0. **Only gateway reaches its rate, and only in short steps so far.** All runs are
verified and, unless a section names another, come from a 32-CPU virtual machine that ran nothing else. Cores are the sum over three brokers, of 6.

## With the thread layout and copied tail blocks

b2a9327a has the [thread layout](thread-layout.md) and [copied tail blocks](tail-objects.md#waiting-for-the-next-full-block-kept). The three systems alternated in rotating order. A cell has the middle p99 in ms of three 3 s windows, for each of three runs;
a star marks a step in which the host withheld 2 CPUs or more.

| Gateway, records/s | 90,000 | 115,000 | 145,000 | 180,000 | 205,000 | 230,000 | 260,000 |
|---|---|---|---|---|---|---|---|
| 0.1.0 | 14, 4,620\*, 6,128\* | 313, 36\*, 38\* | 1,573, 10,289\*, 10,420 | 5,538, 162, 97 | 8,290, 9,830, 10,093 | 117, 7,963, 7,209 | |
| b2a9327a | 15, 15, 16 | 17, 17, 16 | 18, 18, 17 | 20, 3,539\*, 18 | 22, 7,242\*, 19 | 24, 7,406\*, 24 | 4,080, 7,176\*, 1,434 |

| Fleet, records/s | 60,000 | 75,000 | 90,000 | 110,000 | 125,000 |
|---|---|---|---|---|---|
| 0.1.0 | 7,569, 12, 12 | 868, 13, 19 | 3,195, 22, 27 | 7,832\*, 326, 2,146 | 8,028\*, 7,897, 7,438 |
| b2a9327a | 6,914\*, 18, 18 | 1,327\*, 19, 17 | 48, 18, 19 | 1,794, 23, 33 | 2,245, 68, 700 |

| Kafka | | | | |
|---|---|---|---|---|
| Gateway at 30,000; 45,000; 60,000; 75,000 | 40, 45, 35 | 74, 66, 72 | 225, 57, 40 | 2,408, 206, 136 |
| Fleet at 11,000; 14,000; 18,000; 23,000 | 14, 17 | 16, 13 | 21, 26 | 2,769, 1,294 |

Bulk gave 280 and 167 MB/s for Kafka, 178, 253 and 262 for 0.1.0, and 406, 421 and 377 for b2a9327a. Kafka's second fleet and bulk runs did not start, because a thread of the generator ended while `taskset -a` moved it.
The host disturbed 0.1.0's gateway runs more; its best on this type of machine is 145,000, [below](#before-the-thread-layout).

| Thread cores, third run | Shards | Connection loops | Segment writes | WAL | All |
|---|---|---|---|---|---|
| Gateway, 230,000 | 2.49 | | 1.14 | 0.41 | 4.54 |
| Fleet, 110,000 | 1.87 | 2.09 | 0.58 | 0.31 | 5.29 |
| Bulk, 377 MB/s | 1.49 | 0.21 | 1.47 | | 4.29 |

The tail encoder is under 3% in all three. At 230,000 a Produce request takes 2.4 to 2.6 ms in the broker instead of 5.6 to 6.8, and the shards are 83 to 87% busy. Fleet and bulk keep [their bounds](#profile-and-roofline).

Three alternating gateway ladders with 2 and 4 CPUs per broker, on a shared Xeon machine, are void: the host withheld up to 13 CPUs. Their best steps were 145,000 with 2 CPUs, undisturbed, and 115,000 with 4, while it withheld 2.9.

## Before the thread layout

A step has three windows of 4 s, and a cell has the middle p99 in ms of each of three runs. Tierlog's metrics were scraped every 5 s. Kafka, 0.1.0 and 6d5ee56c alternated, after 45 s of warm-up at their first rate.
The host withheld 2 to 4 CPUs during the second gateway run of both Tierlog versions, and 2.5 during the first bulk run of Kafka and 6d5ee56c.

| Gateway, records/s | 90,000 | 115,000 | 145,000 | 180,000 | 205,000 | 230,000 |
|---|---|---|---|---|---|---|
| 0.1.0 | 15, 34, 15 | 18, 43, 24 | 20, 33, 1,597 | | | |
| 6d5ee56c | | | 180, 8,389, 38 | 59, 1,638, 37 | 889, 7,635, 65 | 1,073, 8,978, 352 |
| 6f9c43b4 | 23, 25, 29 | 49, 23, 49 | 60, 30, 43 | 72, 40, 56 | | |

| Fleet, records/s | 60,000 | 75,000 | 80,000 | 90,000 | 95,000 | 110,000 | 125,000 |
|---|---|---|---|---|---|---|---|
| 0.1.0 | 11, 13, 10 | 21, 29, 17 | | 2,540, 23, 25 | | | |
| 6d5ee56c | | | 94, 23, 1,761 | | 26, 23, 395 | 41, 37, 1,057 | 6,685, 5,079, 4,489 |
| 6f9c43b4 | 27, 19, 22 | 27, 22, 29 | | 30, 22, 172 | | 3,162, 1,253, 3,342 | |

| Kafka | | | |
|---|---|---|---|
| Gateway at 45,000; 60,000; 75,000 | 4,588, 63, 44 | 131, 103, 61 | 918, 791, 87 |
| Fleet at 11,000; 14,000; 18,000 | 16, 16, 23 | 15, 39, 61 | 20, 2,040, 70 |

Bulk gave 206, 239 and 328 MB/s for Kafka, 189, 351 and 226 for 0.1.0, and 312, 389 and 409 for 6d5ee56c.

**The first ladders were badly chosen.** They assumed the single runs of [compressed segments](compressed-segments.md), so 6d5ee56c warmed up at its limit, and the ladders of 0.1.0 ended at a step that it passed.
6f9c43b4 therefore ran again from the first rates of 0.1.0, after 40 s of warm-up, but alone and on another machine. Its third run had two windows per step, and the cell has the worse. That run went on for ten minutes at 80% of the best of the other two:

| | p50, p99, p99.9, ms | 10 s intervals under 50 ms; the worst | Cores | Disk, MB/s | Uploaded per byte of values | Upload backlog |
|---|---|---|---|---|---|---|
| gateway, 144,000 | 12, 27, 48 | 59 of 60; 52 ms | 3.97 | 599 | 0.54 | 0 |
| fleet, 72,000 | 9, 20, 32 | 60 of 60; 36 ms | 4.55 | 307 | 0.55 | 0 |

0.1.0 was not run for ten minutes. On this disk it stalled only once, at 917 MB/s; on [another](#what-stops-010-disk-bytes) it did from 115,000 records/s. So a third fewer disk bytes raise the rate only where the disk is the limit,
and where it is not, the tail upload probably takes the CPU time that the other changes saved.

### Profile and roofline

| Thread cores | Gateway, 180,000 records/s | Fleet, 110,000 records/s | Bulk, 409 MB/s |
|---|---|---|---|
| Shards | 2.11 | 1.86 | 1.54 |
| Connection loops | | 2.10 | 0.25 |
| Segment writes, with zstd | 0.91 | 0.55 | 1.71 |
| Tail encoder | 0.60 | 0.37 | |
| WAL | 0.33 | 0.27 | |
| Uploads and the S3 client | 0.17 | | 0.50 |
| JIT compiler | 0.14 | | 0.51 |
| All, with the pools under 3% | 4.51 | 5.47 | 4.87 |
| Rate at six cores | 240,000 | 120,000 | 500 MB/s |

- **Gateway** delivers 230,000 records/s on 4.7 cores, but a Produce request then takes 5.6 to 6.8 ms in the broker, and the busiest key needs 5.6 ms at the client. A sync takes 0.6 ms.
  Designs: [blocks that are compressed once, and compressed WAL frames](compressed-segments.md#designs); [tail objects from those blocks](tail-objects.md#flushes-before-each-collection-rejected).
- **Fleet** is bounded by CPU time below its target of 125,000. Designs: [interval polling, separate CPUs and io_uring](interval-polling.md); the same tail objects.
- **Bulk** needs 8.4 ns per byte for 3 times Kafka's rate, and takes 11.9. Designs: [compression on every replica, and only on the leader](compressed-segments.md#designs).

Not measured: the highest rates with incompressible records, compressing producers or 4 CPUs per broker, and the failover gaps at 80% of the highest rate.

### Three brokers on separate machines

Virtual machines with 4 CPUs: three brokers in three racks, three generators with the traffic of [full scale](measurements-0.1.0.md#full-scale), and one for MinIO and a single controller. p99 in ms of 24 s, in three alternating runs.

| MB/s per broker | 25 | 33 | 40 | CPUs withheld from the worst broker |
|---|---|---|---|---|
| 0.1.0 | 799, 268, 46 | 442, 3,637, 52 | 3,310, 3,523, 387 | 1.05, 1.60, 0.47 |
| 6d5ee56c | 105, 181, 49 | 54, 381, 87 | 95, 193, 77 | 0.41, 0.72, 0.34 |
| The relay, before, between and after | | | 81, 177, 106, 122 | |

Only the third pair was disturbed alike. The relay is the floor, and missed 50 ms itself. At 40 MB/s one broker's shards took 0.77 cores, segment writes 0.39, the tail encoder 0.10 and the machine's network tunnel 0.36.
[Full scale](full-scale.md#three-and-twelve-brokers-with-demotion-and-replica-groups) has the two designs.

[Other inputs](other-inputs.md) has the loads beside the main workloads.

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
