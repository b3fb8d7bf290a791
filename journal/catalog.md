# The catalog at 75 million segments

**Problem.** 180 days at 1.29 GB/s are 75 million segments, or 6.3 GB of entries. No process may hold them, a look-up must take a
constant number of GETs, and restarts must not slow down. Manifest pages were designed for that, but had only run with a few entries each.

**Method.** `scripts/benchmark catalog`; the figures are in [Performance](measurements-0.1.0.md#catalog).

- Committing 75 million entries one by one would take hours. The benchmark encodes the pages with the product's codec, builds the image that
  refers to them, and installs it as a restore does. Uploads, page rewrites, retention and deletion then run on that state.
- It is a module of its own, because it depends on the whole product. In `benchmark`, every change of a broker would have rebuilt the load generator.

**Findings.** Every target was met in the first run.

| Part of the image | Count | Grows with |
|---|---|---|
| Page references | 39,000 | Segments ÷ 2,048 |
| Recent entries | 95,000 | Partitions |
| Epoch starts | 540,000 | Leader changes within the retention; one per partition and day is assumed |

The snapshot has 20.3 MB, and 16.4 MB with a hundredth of the segments. So the epoch history and the recent entries are most of it.
A broker's heap grows by 26 MB. Retention keeps the first page of each partition that it leads, which is about 16 MB of that by calculation.

Wrong guess: decoding the snapshot's Smile explains the 5 to 7 s of a controller's start, and needs a binary format. It takes 310 to
360 ms of CPU in a new JVM (three runs), so that format was not built. The start was not profiled further.

**Raft snapshots.** Ratis takes a snapshot on the thread that applies entries, every 8,192 entries and on all controllers at about the
same time. Encoding alone takes 130 to 380 ms (12 calls in three JVMs), during which no broker could fail over. The state is immutable,
so a thread of its own now encodes and syncs it, and the applying thread only renames the file. Ratis repeats `takeSnapshot` after each
batch of entries until it gets an index, which makes that possible without a change of Ratis. `RatisConsensusLogTest` checks that entries
commit while the encoder is blocked. The benchmark does not resolve the gain: with 49 JVMs on 16 CPUs, its slowest request took
277 ms before and 271 ms after, and the first run may not have reached a snapshot.

**Limits.** A deletion waits for a snapshot in the bucket, and snapshots are limited to 1 MiB/s. So the delay from expiry to deletion
grows with the snapshot, up to about a minute; its rate does not. A partition that changes its leader every few minutes for months
grows the image by one entry each time.
