# Disk bandwidth

## Problem

With three brokers on one disk, the gateway and bulk workloads collapsed with idle CPUs. Every byte was written six times
(three replicas, each to the WAL and to a segment file) and read once for its upload. One thread per shard wrote and deleted
segment files in sequence, and each checkpoint flushed all logs at once.

## Roofline

A virtual machine with 32 AMD EPYC CPUs and one virtio disk: ext4 without a journal, mounted with `discard`. Direct I/O from a C program.

| Short transfers, quiet machine, two alternating runs | 4 KiB pages | Huge pages |
|---|---|---|
| Overwrite, 2 MiB, 4 threads | 2,430 and 2,160 MB/s | 4,840 and 5,500 MB/s |
| Synced overwrite, 512 KiB, 8 threads | 1,840 and 1,780 MB/s | 3,210 and 3,630 MB/s |
| Read, 1 MiB, 4 threads | 2,120 and 2,440 MB/s | 4,460 and 5,160 MB/s |

The program touched its 4 KiB pages in a scattered order, which is their worst case.

| Sustained: one thread, synced 2 MiB writes, a machine with other load, one run each | MiB/s per 3 s |
|---|---|
| Cycling over 2 GiB for 42 s | 1,450 to 2,190 |
| Cycling over 8 GiB for 42 s, after the first lap | 1,560 to 3,380 |
| New blocks, up to 30 GiB | 1,030 to 1,390 |
| The second lap over those 30 GiB | **260 to 370** |
| New blocks at 600 MiB/s, up to 30 GiB | 600 throughout |

**The costliest wrong guess** was to take the short transfers for the roofline. The disk is fast only while the written set is
small, presumably while it fits into a cache of the host. On the quiet machine, every design fell to 350 to 700 MB/s after 15 to
30 GB. The workloads exceed that: three replicas of 200 open segments of 32 MiB are 20 GB. Three replicas that write each byte
once are then limited to about **120 to 170 MB/s** of ingest, and any design that syncs uncompressed bytes shares that limit.
Kafka does not sync, so it can delete a segment before the kernel has written it.

## Designs

The bulk workload on the quiet machine, one verified run each: 27 s of warm-up and an 18 s window. The first column of rates is the
disk's write rate from 3 to 18 s, divided by the copies per byte (6 or 3). It is an estimate of the ingest while the disk is fast. The
window lies in the slow phase and depends on when that began, so its differences prove little.

| Design | Fast phase, MB/s | Window, MB/s | Broker CPU-s per GB | Leader changes |
|---|---|---|---|---|
| All through the WAL, 4 KiB pages, no reuse | 350 | 153 | 10.4 | 0 |
| Bypass and reuse, 4 KiB pages | 440 | 155 | 9.2 | 0 |
| **Bypass and reuse, huge pages** | 410 | 151 | 9.2 | 0 |
| The same without bypass | 280 | 111 | 10.8 | 0 |
| The same without reuse | 410 | 173 | 13.7 | 64 |
| The same through the page cache | 245 | 192 | 17.9 | 0 |

### Bypass against all through the WAL

`95bade6` (Document the history check, and kill a leader ahead of its followers) writes everything through the WAL. `2a09f15` (Write large
batches once, and reuse segment files) replaced that. Bypass alone gains 45% in the fast phase, not the
100% that the byte count suggests: the WAL is overwritten in large writes, which are this disk's cheapest.

- The decision is made per log when a frame is sealed, not per batch. So small batches of one busy partition bypass too, and under
  overload, when frames grow, more of them do.
- 128 KiB is where a write and a sync of one more file (about 0.25 ms here) cost as much as the bytes that they save. It is computed,
  not tuned.
- The WAL keeps each batch's header, so replay still reads no segment to rebuild the state. It writes older batches again, though, and
  used to pad the last block with zeros; now it reads that block first. For the same reason a truncated segment never bypasses.
- A write-once layout, with segments as indexes into shared files, was not built. It cannot pass the limit above, it turns each
  upload of one-record batches into scattered reads, and one partition with long retention pins the files of all others.
- Not writing segments that are uploaded before the WAL is reused was not built either. With 6 h of local retention it never applies.

### Direct against buffered I/O

`ae97b70` (Read and write segment files through the page cache) is removed by `1ecb8bf` (Return to direct I/O for segment files).
Buffered I/O has the best window, because uploads read nothing from the disk, and because it was so much slower before that it reached
the slow phase later. Over the whole run the disk took 20% fewer bytes. It needs twice the CPU time per GB, and the threads that write
bypassed batches five times as much (0.87 against 0.17 cores). Its reads are free only while a whole segment per led partition fits
into memory.

### File reuse

Few files had been reused when the runs above ended. Longer ones, with 45 s of warm-up and a 36 s window, on a machine with other
load, gave **310 MB/s with reuse and 270 without**. Both were verified, with uploads keeping up. It is one run each, and another
job wrote about 30 MB/s during the second. The disk was busy 100% of the time while the brokers used 3.4 of 6 cores. Reuse has a cost on this disk, since an open
segment occupies its full size from the start.

Deleting whole files was the likely cause of the 64 leader changes above: the disk executed 1.4 to 2.7 GB/s of discards, and writes
fell to 136 MB/s. Files now shrink 4 MiB at a time, and the longer run without reuse had no leader change.

### Huge pages

They double the rate of the C program and halve its CPU time, but the cluster shows no gain: it was limited by new blocks, which the host must
allocate. On gateway at 200,000 records/s, huge pages for the ring too took 9.7 CPU-s per GB, against 11.1 with only the staging buffers on
them (one run each, with fewer uploads in the first). They stay because they cost one call, and help where overwrites dominate.

### Pacing

A checkpoint used to flush every log at once. All logs then came due together, half a ring later. Now the oldest log is flushed whenever
the unflushed bytes exceed a quarter of the ring, which staggers the logs and keeps the size of their writes, and a checkpoint waits for that.
Its own gain was not measured.

## Against the targets

One run each, on the machine with other load unless stated. The published figures are in `measurements-0.1.0.md`.

| Workload | Result | Limit |
|---|---|---|
| Bulk, target twice Kafka's 292 MB/s | **Missed**: 310 MB/s, against 238 before in a shorter run; 151 in the quiet machine's slow phase | Three writes and one read of each byte at 1.2 GB/s allow 300 MB/s |
| Gateway at 200,000 records/s | **Missed**: the quiet machine held it for 24 s, and then delivered 177,000 with seconds of latency | The slow phase. At 140,000 the disk took 870 MiB/s steadily for 75 s |
| One partition at 200 MB/s | Met, with p99 of 35 to 70 ms and 199 MB/s uploaded, after a step at 60 MB/s | Started cold at 220 MB/s, the consumer fell out of the tail cache and read only 74 MB/s |

## Profile

Shares of one broker's CPU time.

| | Bulk | Gateway, 200,000 records/s |
|---|---|---|
| zstd | 44% | 28% |
| JIT compiler | 16% | 18% |
| Shard | 17% | 33% |
| S3 client | 8% | 4% |
| Reading and encoding uploads, without zstd | 7% | 5% |
| WAL, segment and checkpoint threads | 6% | 9% |

So an upload is zstd. Its parameters gain nothing: level 1 compresses 548 MB/s at a ratio of 4.26, and hash tables of 2^8 to 2^14 entries with a
minimum match of 5 to 7 give 490 to 570 MB/s (best of five). Level -1 gives 642 MB/s and stores 47% more. Nothing was changed.

During a store outage, each upload retried by itself. With 1 MiB segments, the S3 client's threads of three brokers went from 0.13 to 1.07
cores. The first fix sent four probes a second: in the simulated test with 40 uploads, at most 41 calls in 10 s instead of 207.
[Circuit breakers](store-outage.md) replaced it.

## Tests

The model test found one fault in the new code at seed 1: a frame written in pieces reserved WAL files piece by piece, so a torn frame could
announce a length beyond the last file, which counts as damage. It also fails within 20 seeds for each of seven injected defects: no sync of a
bypassed write, no sync of its directory entry, zero padding in replay, bypass after a truncation, bypass beside a pending write, file changes
during a bypass, and a checkpoint that does not wait for its flushes. The simulator fails within 10 seeds without the first sync, and reuses a
file in each of its first five. No test fails without the directory sync before a file is reused, since the simulated disk keeps renames in
order; the sync is for file systems without a journal.
