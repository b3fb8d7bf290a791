# Compressed local segments

**Problem.** Each replica wrote small batches twice and large ones once, uncompressed. On the quiet machine [the disk](disk-bandwidth.md) stalled for seconds
from 95,000 to 115,000 records/s, in gateway and in fleet, once about 16 GB of segment files existed; the brokers used 2.7 of their 6 cores before that.

| Target | Result | |
|---|---|---|
| At most 0.3 local bytes per byte of JSON | 0.25 for small batches, 0.24 for large ones | Met |
| No more bytes in the bucket | Equal for bulk; 0.5% more for gateway | Missed by 0.5% |
| Incompressible input no slower | Bulk: 232 against 201 MB/s before the change, at 13% more CPU time per byte | Held in one run; the other workloads were not run |
| Bulk at 3x Kafka (830 MB/s that day) | 462 MB/s: 1.7x Kafka, and 2.1x the rate before | **Missed**: CPU time |
| Gateway at 4x Kafka (about 240,000 records/s) | 230,000 are carried, but not within 50 ms; 180,000 passed, with the prototype of WAL frames in place | **Missed** |

These are single runs from before the tail upload existed. With it, [repeated runs](ingest-rates.md#before-the-thread-layout) were lower: bulk 389 MB/s, and gateway and fleet no higher than 0.1.0 until the [thread layout](thread-layout.md).

## The format

- A file is an append-only sequence of checksummed blocks of at most 256 KiB of batches. An index maps uncompressed positions to
  blocks, and a later block replaces the positions that it shares with earlier ones. That is how a plain file behaves, so replay,
  truncation and the WAL bypass keep their logic.
- The checkpoint stores the index of each open segment, and the footer that of a closed one. Replay scans only the blocks after the
  indexed end, and skips a write whose bytes the file already has.
- A header's checksum includes the file's identity, and each header names its predecessor. So neither the contents of a reused file nor
  a block after a torn one is accepted.
- An upload copies compressed blocks of 85 KiB or more without decoding them. Each holds the segment checksum before and after
  it, which proves continuity. Smaller blocks are compressed again together.
- Replicas cut blocks differently, so the repair of an object follows the chunk boundaries of its committed footer.
- Files of 0.1.0 stay plain until they are evicted.

## Designs

| Design | Commit | |
|---|---|---|
| Every replica compresses | `e9958321` | Replaced by the next |
| **The leader compresses, and sends its blocks** | `9ddaa320` | Kept |
| The tail upload copies the blocks of large writes | `d24b4a4b` | Kept. It should save 2.1 ns per byte of bulk; not measured alone |
| Each replica also compresses its WAL frames while that pays | `578673c7` | Removed by `47da19b1` |

**A block is only an optimization.** The ring, the WAL and the commit rule still work on plain batches. A follower stores the leader's block in place of
a run of its own batches if the CRC is intact and the header has their offsets, count, size, timestamp and segment checksums. Otherwise it compresses
them itself. So a failed leader, a catch-up, an exhausted window and a truncation need no new protocol state.

- **Large writes.** The subscription holds back unsynced batches that will bypass the WAL, and sends their blocks as soon as the worker has them, before the
  leader's own write. The leader's sync ends the wait in any case, so followers never appear to lag. The follower decompresses, which verifies the block and fills
  its tail cache. After an incompressible block nothing is held back.
- **Small writes** are replicated at once, and again as blocks when the leader flushes. The follower then flushes exactly up to the block's end. Its own limits are
  higher (an age of 2.5 instead of 1.75 times the limit of unflushed bytes, and one more timer period), so the leader's block usually comes first.
  The follower does not decompress these blocks, which would cost 1.7 ns per byte. Memory damage in the leader between its verification and the block's CRC would therefore
  reach all replicas' files; before, it reached only the object, and so the only copy after the local retention.
- **Between racks small writes are not sent again.** It would double the billed bytes, $0.005 per GB and follower, to save 2 CPU-seconds. With three racks, every
  replica therefore compresses its small writes, in the background. That case was not measured with this code.

### On the quiet machine

32 AMD EPYC CPUs, three brokers with two each, one disk. One verified run for each row. "Before" is the parent of the first commit; its rates with JSON, and Kafka's, are from
the preceding half hour on another instance of the machine. Bytes and CPU time are sums over the three brokers, per byte of batches.

| Bulk, 15 s after 25 s | MB/s | Cores | Written bytes | ns per byte | Compressions per byte |
|---|---|---|---|---|---|
| Kafka 4.4 | 277 | | | | |
| Before | 216 | 2.7 | 3 | | 1, at the upload |
| Every replica compresses | 365 | 5.4 | 0.76 | 14.6 | 3 |
| **The leader compresses** | **462** | 4.7 | 0.86 | 9.9 | 1.01 |
| Incompressible, before | 201 | 1.9 | 3.03 | 9.4 | |
| Incompressible, the leader compresses | 232 | 2.5 | 3.03 | 10.7 | 0 |

The format alone gains 69%, and compressing once another 27%. Both incompressible runs are limited by the disk, so their difference is probably noise.

| p99 of two 6 s windows, ms | The leader compresses | Also WAL frames |
|---|---|---|
| gateway, 115,000 records/s | 12,517, 7,733 (disturbed) | 19, 24 |
| 145,000 | 98, 56 (disturbed) | 22, 33 |
| 180,000 | 57, 958 (disturbed) | 31, 30 |
| 230,000 | 2,474, 1,917 (disturbed) | 68, 41 |
| Written bytes and µs per record at 230,000 | 3.85, 17.3 | 3.65, 17.8 |
| fleet, 80,000 records/s | 22, 17 | 33, 27 |
| 95,000 | 19, 23 | 21, 21 |
| 110,000 | 29, 33 | 37, 537 |
| 125,000 | 131, 72 | 3,998, 3,604 |
| Written bytes and µs per record at 125,000 | 3.85, 40.2 | 3.29, 41.3 |

During the disturbed run the CPUs waited 487 s for the host, against 38 s in the other gateway run and 1 s in the rest. Its latencies show nothing, so **gateway does not
decide between the two**. The prototype compares the smoothed time of compressed and plain writes. It saved 0.2 of the 2.3 bytes that it could in gateway, so it was
nearly always off: a WAL write overwrites a small set of blocks, which this disk does fast. In fleet it was on for a quarter of the bytes, and took
CPU time that fleet does not have. It also needs a new WAL format, so it was removed. Compressing a frame once for all three WALs was not built: it would save
2.5 of the 6.3 ns per byte, but the commit would wait for the compression before the send.

Small writes were compressed 1.02 to 1.09 times, of a possible 3, in flushes of about 280 KB. What that gains alone was not run; at 2.1 ns per byte it is 4 of
21 µs per gateway record.

### Bytes

A local cluster, 40 s of load, `flush`, and the sizes of the files, per byte of batches. Tail objects are not counted.

| | 0.1.0: local, bucket | Now: local, bucket |
|---|---|---|
| gateway at 30,000 records/s | 1.0002, 0.2496 | 0.2513, 0.2508 |
| bulk at 20 MB/s | 1.0002, 0.2417 | 0.2421, 0.2417 |

The chunks that are copied from small writes have 85 to 256 KiB instead of 256 KiB, which probably explains the 0.5%. Compressing them again would cost 2.9 ns per byte.

### Every replica compresses, where the CPU is the limit

Nine virtual machines with 8 cores. Each ran a whole local cluster, its store and the generator, unpinned, once with and once without
the change; the order alternated between machines. 30 s of warm-up and one 20 s window. Every pair is one machine, without and with compression.

| Workload | Machine 1 | Machine 2 | Machine 3 |
|---|---|---|---|
| bulk, MB/s | 305, 244 | 278, 209 | 244, 197 |
| bulk, incompressible, MB/s | 147, 138 | 140, 139 | 205, 200 |
| gateway at 80,000 records/s, CPU seconds of the three brokers since their start | 269, 278 | 259, 290 | 286, 309 |
| The same runs, MB of one broker's segment files at the end | 3,171, 958 | 2,955, 915 | 2,967, 915 |

Segment files shrink to 0.30 to 0.31. Bulk loses 19 to 25%, and gateway takes 3 to 12% more CPU time. These machines were overloaded
in both versions (gateway p99 of 1 to 19 s), so the runs show the cost in CPU time and say nothing about latency.

## Profile and roofline

Thread CPU time of the three brokers, in ns per byte.

| | Bulk, 462 MB/s | Bulk, every replica compresses | Gateway, 230,000 records/s | Fleet, 125,000 records/s |
|---|---|---|---|---|
| Shards: sockets, validation, copies, decompression | 3.3 | 2.4 | 9.3 | 14.6 |
| Connection loops | 0.5 | 0.6 | | 16.8 |
| Segment writes, with zstd | 3.6 | 9.0 | 5.0 | 4.5 |
| WAL | 0.1 | | 1.0 | 2.3 |
| Uploads and the S3 client | 0.8 | 0.9 | 0.9 | 0.6 |
| JIT compiler | 1.3 | 1.4 | 0.5 | 0.8 |
| All | 9.9 | 14.6 | 17.3 | 40.2 |

- **Bulk is now bounded by the CPU.** Six cores at 9.9 ns allow 610 MB/s, and 700 once the compiler is idle; 830 MB/s need 7.2 ns. zstd alone takes 3.8: 2.1 on the leader and
  0.83 on each follower. The disk would write 710 MB/s. The run reached three quarters of the bound, probably because a WAL write waits for the slowest of its segment writes.
  Followers that keep only the block and the batch headers would reach about 7 ns with a warm compiler. That needs a tail cache with holes, and a fallback whenever a follower cannot bypass its WAL; it was not built.
- **Gateway is bounded by the round trip.** The CPU allows 350,000 records/s, and the three shard threads 320,000. At 230,000 these are 74 to 79% busy, while the busiest key needs an
  acknowledgement every 5.6 ms. The disk writes 890 MB/s then, 79% of it to the WALs.
- **Fleet** is bounded by its sockets again, at 150,000 records/s.

## Not done

- Disk pressure and `local.capacity.bytes` count uncompressed bytes. That errs on the safe side: at a ratio of 4, eviction starts when the disk is half full.
- Reads of local files and the replay of the WAL now need zstd. Lagging consumers, rebuilds and restarts were not timed against the code before.

## Wrong guesses

- The first trial, on machines without spare CPUs, made the format look like a loss of 20%. Where the disk is the limit, the same code gains 69%.
- Compressed WAL frames were expected to matter, as the WAL is three of the 3.85 written bytes. The disk stalled on the size of the written set, not on its rate.
- The limit of unflushed bytes, split between leaders and followers, first flushed batches that were about to bypass the WAL. Exempting all unsealed batches then kept
  appends going while a worker was stalled, which a test forbids. They are exempt only below the old total.
- The simulator put each replica into its own rack, so it hardly sent the block of a small write. Three of seven seeds now have one rack.
- A reader that finds a damaged footer can rebuild the index by a scan. But if the file is also short, the scan ends before the blocks that
  replace truncated batches, and returns those. The model test found that at seed 1. The first fix forbade the scan after a truncation;
  seed 31 failed again, until it was forbidden after a replay too, since a crashed process can leave blocks beyond its durable WAL.
- A sparse file that keeps each block at its uncompressed position needs no index. It was rejected on paper: a reused file has no holes,
  so it would save no space.
