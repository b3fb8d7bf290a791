# Compressed local segments

**Problem.** Each replica writes small batches twice and large ones once, uncompressed, and [the disk](disk-bandwidth.md) limits the
gateway and bulk workloads. The targets were twice the gateway rate of 0.1.0, three times Kafka's bulk rate, and at most 0.3 local
bytes per byte of JSON.

**Outcome.** All three are missed. The first of three stages was built. It stores a third of the bytes, but is slower where the CPU
is the limit, so it is **not in the product**: segment files still hold plain batches.

## The design that was built

Every replica compresses its own segment writes with zstd 1.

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

## Measurements

Nine virtual machines with 8 cores. Each ran a whole local cluster, its store and the generator, unpinned, once with and once without
the change; the order alternated between machines. 30 s of warm-up and one 20 s window. Every pair is one machine, without and with compression.

| Workload | Machine 1 | Machine 2 | Machine 3 |
|---|---|---|---|
| bulk, MB/s | 305, 244 | 278, 209 | 244, 197 |
| bulk, incompressible, MB/s | 147, 138 | 140, 139 | 205, 200 |
| gateway at 80,000 records/s, CPU seconds of the three brokers since their start | 269, 278 | 259, 290 | 286, 309 |
| The same runs, MB of one broker's segment files at the end | 3,171, 958 | 2,955, 915 | 2,967, 915 |

Segment files shrink to 0.30 to 0.31. Bulk loses 19 to 25%, and gateway takes 3 to 12% more CPU time. These machines were overloaded
in both versions (gateway p99 of 1 to 19 s), so the runs show the cost in CPU time and say nothing about latency. The gain on a machine
whose disk is the limit was **not measured**, nor were the bytes in the bucket.

## Not built

1. **Only the leader compresses.** It sends each block of a flush to its followers, which flush later than the leader and write that
   block. A large write is replicated only as its block. That removes two of the three compressions, which cost 2.1 ns per byte each,
   and is probably what the stage above needs to be a gain.
2. Compressed WAL frames.
3. Disk accounting in stored bytes.

## Wrong guesses

- A reader that finds a damaged footer can rebuild the index by a scan. But if the file is also short, the scan ends before the blocks that
  replace truncated batches, and returns those. The model test found that at seed 1. The first fix forbade the scan after a truncation;
  seed 31 failed again, until it was forbidden after a replay too, since a crashed process can leave blocks beyond its durable WAL.
- A sparse file that keeps each block at its uncompressed position needs no index. It was rejected on paper: a reused file has no holes,
  so it would save no space.
