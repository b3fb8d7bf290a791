# The format of a segment object

**Problem.** Stored bytes are most of the bill, and one-record batches arrive uncompressed. But a broker with two cores
uploads 60 to 300 MB/s, so every nanosecond per byte is taken from ingest. A ranged GET has no checksum, and a batch's CRC
covers neither its offset nor its epoch.

**Decision.** An object is batch-aligned chunks of at most 256 KiB (or one larger batch), the producer snapshot, and a footer.
Each block has a CRC32C of its stored bytes and its own codec. The footer holds the identity (every field of the key), the
segment checksum, and 29 bytes per chunk; it ends with its own size, so `restore` finds it without metadata. The metadata
entry holds the footer's size, so a reader needs one GET for it. The snapshot is outside the footer, because with 60,000
producers it is far larger than the index, and only a recovery reads it.

## zstd levels and chunk sizes

64 MiB of one-record batches from the load generator (1 KB JSON events), zstd 1.5.7 with one reused context and direct
buffers. MB per second of thread CPU time, the range of three alternating runs, on a shared AMD EPYC with a load average
of 40 on 32 cores, so the absolute speeds are low.

| Level | Chunk | Ratio | Compress | Decompress |
|---|---|---|---|---|
| -7 | 256 KiB | 2.38 | 537-671 | 1,218-1,642 |
| -3 | 256 KiB | 2.70 | 480-581 | 1,195-1,499 |
| -1 | 256 KiB | 2.93 | 410-477 | 1,135-1,340 |
| **1** | **256 KiB** | **4.07** | **354-419** | **973-1,169** |
| 2 | 256 KiB | 4.06 | 256-307 | 968-1,203 |
| 3 | 256 KiB | 3.81 | 157-236 | 715-958 |
| 1 | 64 KiB | 4.01 | 318-379 | 860-978 |
| 1 | 1 MiB | 4.10 | 339-413 | 986-1,249 |
| 1, random values | 256 KiB | 1.05 | 395-479 | not stored compressed |

- Negative levels were the expected winner, and lose. They turn off the entropy coding of literals, which is where JSON with
  numbers gains. Level -1 saves 0.3 CPU seconds per GB and stores 39% more; level -7 saves 0.9 and stores 71% more. Each
  stored GB also costs the S3 client about 1.6 CPU seconds, which takes back half of the first saving and a third of the second.
- Levels above 1 are slower and no smaller on this data.
- The chunk size hardly changes the ratio. 256 KiB keeps the footer of a 256 MiB segment near 30 KB and a look-up small.
- Random values cost as much to compress as JSON (a guess that zstd would give up by itself was wrong). So giving up matters: a chunk
  is stored compressed only if that saves an eighth, and each failure doubles the number of chunks that are stored without an
  attempt, up to 32. Incompressible data then pays for one chunk in 33. A chunk of large batches that the producer
  compressed is never attempted.

## One key, one content

A timed-out PUT may be applied after its retry. Making the encoder a pure function of the segment would tie the format to
the read sizes and to the zstd version. Instead each part is encoded once and stays in memory until the store has it. What
cannot be retried from that buffer abandons the key. That includes a `CreateMultipartUpload` with an unknown outcome: it may
leave a second multipart upload at any later time, and the controller removes those only under aborted keys. The key is
abandoned after the call has succeeded again, so that an outage does not fill the metadata log with aborted keys.

The key starts with the cluster id, not with the hash: S3 partitions a prefix at any depth, and one prefix lists a cluster.
