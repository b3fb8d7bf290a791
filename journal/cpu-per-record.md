# The CPU time of a record

## The limit, and the profile

Microseconds of the three brokers for one record of 1 KB. The limit is counted from parts: socket copies at 0.35 ns per byte, which is an estimate from profiles, and zstd 1 at 2.1 ns to compress and 0.83 to decode.
The measured values are thread times on an otherwise idle machine, in one step each. "After" had commit intervals of 3 ms, and nearly the final priorities.

| Part | How the limit is counted | Limit | `large-batch` before, at 170,000 | After, at 240,000 | `batching-fleet` after, at 120,000 |
|---|---|---|---|---|---|
| Client sockets and validation | One receive, and a checksum. For `batching-fleet`, 11 to 19 for a request | 0.5 | 1.3 | 1.1 | 17.9 |
| Shards | Three copies into the cache, three sends and two receives | 2.2 | 8.6 | 7.1 | 11.4 |
| WAL | Three direct writes, every 2 ms | 0.4 | 1.1 | 0.9 | 0.9 |
| Segment files | One compression, one decoding as a check, three writes | 3.2 | 5.9 | 6.1 | 6.6 |
| Tail objects | Nothing, if the same compression served both | 0 | 4.5 | 4.3 | 5.3 |
| Store client and uploads | Two sends of a quarter, and one read | 0.3 | 2.3 | 0.9 | 1.3 |
| JIT compiler, after one to two minutes, and the rest | | 0 | 3.2 | 1.0 | 2.5 |
| **All** | | **6.6** | **27** | **21.5** | **46** |

The limit for `batching-fleet` is 17 to 25 with one record per request. So that workload is within about twice its limit, and `large-batch` within 3.3 times.

## What gained

| Change | By itself |
|---|---|
| [PUTs from event loops](direct-requests.md) | 0.2 to 0.3 cores at every rate |
| [Priorities](thread-priorities.md#with-the-tail-on-the-live-path) | No CPU time; the p99 of replication falls to between a half and a seventh |
| [Three segment writers](segment-writers.md) | No CPU time; no collapse above 200,000 records/s |
| Commit intervals of 3 ms instead of 0.4 to 1 | 0.2 to 0.5 cores, and 2 ms more of replication at the median. The consumers' p99 was 49 against 50 and 57 ms for `large-batch` at 170,000, and 53 to 55 against 61 for `stock` at 110,000 |
| Those of 1.5 ms | 0.1 to 0.3 cores; `stock` had 47, 48 and 78 ms |

The interval is now 2 ms, but only while nearly all batches wait for the bucket: without that wait, a producer's round trip is the commit itself.

## All together

Commit 32d4a5c0 against bfb3c2ba, in three alternating runs on an otherwise idle machine, with three windows of 3 s after 35 s of warm-up. All were verified. Cells have each run's p99 in ms; a star marks a run that passed.
Kafka did not run beside them.

| `large-batch`, records/s | Consumers, before | After | Replication stage, before | After | Wait for a PUT, before | After |
|---|---|---|---|---|---|---|
| 130,000 | 291, 96, 183 | 81, 75, 41\* | 168, 72, 138 | 20, 20, 13 | 62, 47, 48 | 52, 53, 59 |
| 160,000 | 169, 81, 121 | 45\*, 74, 51\* | 124, 49, 92 | 17, 29, 20 | 58, 46, 50 | 47, 90, 68 |
| 190,000 | 373, 129, 508 | 62, 92, 86 | 254, 98, 205 | 27, 35, 32 | 77, 50, 63 | 77, 84, 68 |
| 240,000 | 5,472, 1,352, 762 | 389, 255, 151 | 442, 394, 300 | 175, 59, 61 | 149, 119, 142 | 115, 120, 99 |

| Only the new commit | Consumers | Only the new commit | Consumers |
|---|---|---|---|
| `stock`, fixed, 80,000 | 39\*, 34\*, 50\* | `stock`, standard, 65,000 | 48\*, 52\*, 39\* |
| 100,000 | 48\*, 45\*, 55 | `batching-fleet`, fixed, 60,000 | 35\*, 50, 36\* |
| 110,000 | 54, 59, 61 | 80,000 | 45\*, 53, 48\* |
| `stock`, express, 145,000 | 53, 55, 56 | 100,000 | 57, 72, 62 |

- **`stock` gained nothing** against its [earlier runs](write-path-measurements.md), on another instance of the machine. Its limit is the producer's window, not CPU time; the longer commit interval may have cost what the rest gained.
- **The wait for a PUT is now the longest stage of `large-batch`**, and it has not improved. The tail encoder's lower priority is the likely cause, but was not varied alone.

## Compressing once: what lost

The leader compresses each byte twice: for the tail object within 20 ms, in pieces of 5 to 25 KB per partition, and for the segment in blocks of up to 256 KiB. A microbenchmark on the benchmark's records, on one CPU of a busy machine,
best of three. Cells have ns per byte, and the ratio.

| Design | 6 KiB | 16 KiB | 24 KiB | 256 KiB | |
|---|---|---|---|---|---|
| Separate frames, level 1 | 2.9; 3.63 | 2.3; 4.07 | 2.2; 4.22 | 2.05; 4.35 | Kept |
| One stream for each of 67 partitions, flushed for each tail object, and reused as the segment's block | 12.6; 4.04 | 7.8; 4.23 | 6.5; 4.29 | | Slower than compressing twice |
| The tail's frames as the segment's blocks | | 7% larger | 3% larger | | It would save about 2 µs above 1.2 MB/s per partition. For 180 days of history, 3% of the bytes cost far more than that CPU time |
| One frame across partitions | | | | 2.05; 4.35 | Saves 0.3 to 0.9 ns. One damaged byte would stop the recovery of many partitions instead of one, which a test forbids |
| A trained dictionary of 2 KiB, in a run in which separate frames took 2.1, 1.6 and 1.5 | 2.6; 4.22 | 2.6; 4.32 | 2.8; 4.32 | | No faster above 3 KiB |
| Level -1 for tail objects | 2.1; 2.63 | 1.8; 2.84 | 1.5; 2.88 | | Built; see below |

**Level -1** saved 0.13 to 0.2 cores in brokers, and lowered the p99 by 1 to 19 ms in five of seven pairs of steps; the other two were much worse. But tail objects grow by 40%, repetitions multiply that, and a limited store then takes that much less ingest. It was not adopted.

**Wrong guess:** that small frames cost twice as much per byte as large ones. In the microbenchmark the difference is 10 to 40%. The tail encoder's 4 to 5 ns in a broker probably come from cold caches.

## What stands in the way

- **Two compressions and their check** are half of `large-batch`'s time, and every design above costs stored bytes, isolation or more time.
- **The shard's time per batch.** A stock producer's batch has one or two records at these rates, and each touches the state of its partition and producer on three brokers. The profile is flat: no Java method has 4% of the shard's samples.
- **Sockets**, for `batching-fleet`: 150,000 requests a second take 2.7 cores by themselves, and the rest needs 4.2.
