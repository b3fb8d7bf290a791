# The cost of a replayed byte

**Problem.** Three brokers appeared to replay 150 to 170 MB per CPU-second with 32 jobs. The targets were 400 MB with 32 jobs and 300 with 500.

**Decision.** The cache keeps chunks as they are stored, and a read decodes them directly into the buffer that the socket sends. Ranged GETs bypass the SDK's pipeline.

All runs: three brokers, three controllers, a 30 ms store, the jobs and 500 live records/s shared six CPUs of a machine with a load average of 30 to 180. **Each cell is one run**, of 15 s, which
began 12 to 20 s after the jobs. CPU time for the same work varied by half between runs, so only large differences and counts mean anything. Every record was verified.

## Roofline and profile

JSON that the store holds at 0.24 of its size, 32 jobs, default memory. The profiles' figures are the threads' CPU time divided by the rate.

| ns per replayed byte | Least | Before, 811 MB/s | After, 1,018 MB/s |
|---|---|---|---|
| zstd and both checksums (`cold-read`) | 0.6 to 0.85 | 0.79 | 0.88 |
| GETs (`store-download`) | 0.02: the copy from the socket | 0.56 | 0.07 |
| The tiering loop; before, with a copy of each byte | 0 | 0.31 | 0.17 |
| The shards, with the live traffic | 0.1: the copy to the socket | 0.84 | 0.82 |
| The optimizing compiler | 0 | 0.82 | 0.64 |
| The rest of the live traffic | | 1.02 | 0.70 |
| All | 0.7 to 1.0 | 4.3 | 3.3 |

A further byte now costs about 1.3 ns, within twice the least. **The rest does not depend on the replay:** the live traffic and the compiler took about two cores in both runs. So 400 MB per CPU-second needs
1.7 GB/s in this set-up, at which the jobs alone take 2.5 of the six CPUs.

Wrong figure: `tierlog_topic_fetched_bytes_total` can be 10 s old while no partition changes. Its difference over 15 s was 0.55 to 0.93 of the true rate in five runs, so the first measurement, of 150 MB per CPU-second, was too low.
The tables use the bytes that the brokers sent, or read from the cache.

## Results

| Input | MB/s, before | After | MB per CPU-second, before | After | GETs per GB, before | After |
|---|---|---|---|---|---|---|
| 32 jobs, 6 GB, 4 GiB brokers | 811 | 1,018 | 230 | 305 | 437 | 157 |
| 500 jobs, the same | 943 | 1,284 | 306 | 448 | 894 | 54 |
| 32 jobs, 3.6 GB, 2 GiB brokers | 399 | 474 | 123 | 169 | 583 | 261 |
| 500 jobs at 1 MB/s, 3 GB incompressible, 2.5 GiB brokers | 266 | 275 | 113 | 149 | 1,474 | 898 |

**The first two rows gain from cache hits:** the compressed history nearly fits into the three caches, so the brokers downloaded only 0.09 and 0.03 bytes per byte. In the last two rows both versions downloaded everything, and the
machine was at its busiest. There the download threads took 1.0 and 2.7 ns per byte before, and 0.16 and 0.45 after.

### Other inputs

Brokers of 1 GiB, eight jobs, 1.2 to 1.5 GB of history, 6 s after 6 s, at a load average of about 130. CPU time is that of the serving nodes without their compilers. "After" includes other changes of two hours, such as cold threads at nice 15.

| Input | MB/s, before | After | ns per byte, before | After |
|---|---|---|---|---|
| Default | 263 | 338 | 5.3 | 4.4 |
| One job | 62 | 110 | 9.5 | 4.2 |
| `read_committed`, without transactions | 431 | 305 | 3.8 | 3.0 |
| One batch of 256 KiB per fetch | 438 | **159** | 4.2 | **5.2** |
| Segments of 1 MiB | 276 | 452 | 4.4 | 2.8 |
| TLS to the jobs | 256 | 407 | 7.1 | 3.7 |
| A reader | 657 | **162** | 3.0 | 2.8 |
| A reader again, with 0.7 GB | 506 | 827 | 3.3 | 1.8 |

The two slow runs were consecutive, while other programs filled the same CPUs. Cold threads yield to those too, and a fetch now waits for one; that is the probable cause. The small fetches were not repeated.

### Beside a rebuild

**The target of 50 ms is missed.** One run of `replay-rebuild` on a quiet machine with the fixed store had a live p99 per 10 s of 385, 175, 59, 99, 158 and 124 ms, at 500 MB/s of replay. The brokers used 3.5 of their 6 cores: 0.24 for downloads and 0.23 for decoding.
The p99 of replication was 13.5 ms, but that of tail PUTs 250 ms, which fills the producers' windows. The store and its proxy used 2.0 of the three cores that they share with the controllers.
The next design is a limit on a broker's concurrent GETs that falls while tail PUTs are slow. It was not built.

## What each change gains

| Change | Gain by itself, from the threads' CPU time |
|---|---|
| GETs on a Netty event loop, signed like the SDK's last one ([direct requests](direct-requests.md)) | 1.7 to 1.8 ms per GET become 0.5 to 0.6, with larger bodies. One thread at cold priority replaces up to 128, whose shares of the CPU added up |
| Chunks stay compressed in the cache | Four times the read-ahead for the same memory: 2.2 times fewer GETs without cache hits. No copy on the tiering loop, about 0.1 ns |
| A slow job's window may cover 10 s, and is refilled late. No GET for the small remainder of a read. The windows share two thirds of the cache instead of half | 39% fewer GETs for incompressible records |
| A job at the end of its partition releases its window, on brokers too | Not measured alone; [readers](readers.md) had it |

**Cost.** Jobs that read the same records each decompress them, where they used to share the result. Incompressible records are copied twice, into the cache and out of it, for 0.08 ns. Decoding is on the path of each fetch, at cold priority;
the shard starts a client's next read when it hands over a result, which hides that unless the CPUs are busy.

A chunk of which a read takes only a part is kept decoded, so small fetches decode it once. A read that is seven eighths full ends at a chunk's boundary.

**Checks.** A download verifies the checksum of the stored bytes. The batches' checksums, offsets and epochs are verified in the result itself, so they now also cover the time in the cache. If that fails, the chunk is evicted and recorded as damaged.
Downloads of an object with recorded damage decode it too; otherwise a chunk with a correct checksum and wrong batches would withdraw its own damage forever.

## The plan of a fetch

`FetchPlanner` returns one of ten plans for a partition, without I/O. One ordered `RoundOutcome` replaces four flags of a round, and `FetchPhase` and the round's state replace four more of the session. The tiers are behind `HistoryReader`, so no call has a
`remoteOnly` parameter. At 10,000 live records/s on 300 partitions, `broker/fetch` had 6.6% of the shards' samples before, and 6.0% after.

Wrong guess: a fetch that waits for one partition should only measure the others, instead of taking and dropping their records in each round. Dropping had also freed the memory of cold results. Without it, a wide fetch on a small broker waited for reads that
needed its own memory: `ReadScenariosTest.servesWideRemoteFetches` took 67 to 90 s instead of 25 to 35. Such a fetch now ends as soon as it holds a result that others wait for, and the test took 25, 35 and 51 s.

## Not built

| Design | Why not |
|---|---|
| One reservation from the read until the socket has the bytes | A result still passes from the cold budget to that of responses, and is in one of them at a time. Stalled sockets are closed only when unwritten responses reach 80 MiB. A client's share of the cold budget is smaller, so its stalled connections would block its others until the idle timeout |
| A loop at cold priority for the sockets of replay jobs | A change of ACLs is acknowledged when every loop that serves clients has applied it, and the health check watches those loops. The writes take about 0.2 ms of a shard per MiB |
| Slices of the cached chunks for incompressible records | It would save 0.04 ns, and every header scan would pass a composite buffer |

Cold reads also fall to their minimum rate while the tail is paced. Its effect on a store whose reads and writes compete was not measured.

The compiler is now the largest cost beside a replay: 0.2 to 0.3 cores per broker, at normal priority, in units of 4 to 10 KB of inlined bytecode. [Less inlining](bursts-and-overload.md) halves that, and slows the shards.
