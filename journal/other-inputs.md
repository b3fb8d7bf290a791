# Other inputs against 0.1.0

No load was to be slower than on 0.1.0. Replay and a lagging consumer were, and now are faster. **The target is still missed** by [the restart](restart.md#the-start-with-tail-objects), by the CPU time of every produce load,
and by the highest rate of records that the broker cannot compress.

## The first comparison

6d5ee56c and 0.1.0 alternated on virtual machines with 8 CPUs, one for each load. Brokers had 2 CPUs each, the store and the controllers the other two, and the generator all eight, with 4 producers and 2 consumers.
Each run measured 20 s after 40 s. The hosts withheld 0 to 3.4 CPUs, which explains most of the worst runs. The 500 topics had one partition each, and their own small client with one producer, which checked every record's topic and offset.

| Load, records/s | p99 of 0.1.0, ms | p99 | Median cores of 0.1.0 | Median cores |
|---|---|---|---|---|
| 100 random bytes, 40,000 | 28 | 31 | 1.70 | 2.17 |
| 800 KB, 20 | 23, 16 | 27, 59, 31 | 0.29 | 0.67 |
| Fleet on a 100 ms tick, 6,000 | 18, 28, 24 | 29, 49, 51 | 0.49 | 0.98 |
| gzip, 4,000 | 13, 18, 12 | 30, 17, 23 | 1.32 | 1.72 |
| snappy, 10,000 | 29, 60, 16 | 444, 31, 23 | 1.44 | 1.88 |
| One partition, 20,000 | 4,063, 6, 15 | 108, 7, 2,638 | 0.86 | 1.10 |
| 500 topics, 3,000 | 12, 17, 12 | 18, 19, 32 | 0.80 | 1.10 |
| Ten consumer sets, 3,000 | 25, 15, 19 | 51, 24, 27 | 1.72 | 1.98 |
| TLS, 10,000 | 13, 27, 23 | 23, 78, 14 | 1.44 | 1.86 |

| | 0.1.0 | 6d5ee56c |
|---|---|---|
| A consumer 30 s behind 10,000 records/s, MB/s | 417, 383, 376 | 153, 169, 143 |
| 8 replay jobs beside 2,000 records/s, MB/s | 1,102, 1,110, 1,019 | 869, 956, 837 |
| Restart at 5,000 records/s, seconds until it serves | 5.4, 5.3, 6.3 | 5.9, 6.8, 6.2 |

- **Each load of the first table takes 0.24 to 0.5 more cores**, of which up to 0.1 is the compiler and 0.06 the S3 client. The shards take about the same time, except in the two lightest loads. lz4 and zstd were not compared.
- **The versions do different work in this window.** A segment now closes at the latest after half to all of `retention.ms`, which the benchmark sets to 60 s; 0.1.0 waited for 0 to 300 s. So every partition uploads between 30 and 60 s.
- **The lagging consumer** therefore reads more from the store: one broker delivered 10.7 MB from there instead of 2.8, in one run on a busy machine. That is the probable cause; a run with a long retention would confirm it.
- **Replay is 21% slower** at the same CPU use, and its cause was not found. **Restart is 16% slower**, as [before](ingest-rates.md#other-loads-against-010).

The later runs use the same machines and layout, and async-profiler.

## The lagging consumer

One run each, the first two under the profiler: 278 MB/s on 0.1.0, 127 before the changes, and 305 with one hour of retention. So the early close is the cause. Local retention counts from the upload, so
the records left the disk, and with it the tail cache, minutes sooner than before. From the store, the catch-up is the process's first use of GETs: the download threads had 332 samples, and decompression 19.

| Option | Result |
|---|---|
| Close segments late again | Records would stay readable for `segment.ms` beyond their retention |
| Keep every segment that is in the tail cache, or that a consumer still needs | An idle broker would never evict, and this consumer is unknown until its first fetch |
| Count local retention from when the segment would have closed by size or `segment.ms` (c0c6aabf) | Chosen: 417 and 413 MB/s, against 338 and 290 on 0.1.0 in alternating runs |

Only the leader knows why it closed a segment, so followers and later leaders evict as before. Expiry, deletion, `local.retention.bytes` and disk pressure still evict at once.
**This restores the local history of 0.1.0, and nothing else.** It matters only if `retention.ms` is below about twice `segment.ms`, and local retention is shorter still. A wide catch-up from the store was not measured again.

## Replay

Samples of the three brokers in 50 s with 8 jobs:

| Threads | 0.1.0, 1,026 MB/s | Before, 899 MB/s |
|---|---|---|
| Optimizing compiler | 10,287 | 12,181 |
| Cold threads, 87% in zstd | 9,617 | 9,593 |
| Shards | 8,434 | 9,759 |
| Downloads; a tenth of that reads the bodies | 7,231 | 6,733 |
| Tiering loop; a third of that copies batches | 2,911 | 2,778 |

No thread was saturated, and the delivery limit was far above the rate after 10 s. **The jobs waited for their read-ahead.** A GET took about 90 ms, with the store's two CPUs half busy.
A job finishes a pass every 4 s, and its stream kept a window of 96 MiB for 15 s more. All windows are scaled to half of the chunk cache, so a running job got a fifth to a third of its window (calculated), and that part is proportional to the cache,
which tail objects had made 15% smaller. The [earlier guess](ingest-rates.md#other-loads-against-010) named the cache, but dismissed it by looking for wasted downloads. A larger cache alone was not tried.

Separate runs could not rank the designs: one build gave 719 to 1,358 MB/s, depending on the host and on the age of the generator's JVM. So one cluster switched between the variants every 7 s, on three machines, for 12 to 14 periods of each.

| Variant | Mean MB/s (range) | Change | |
|---|---|---|---|
| Finished streams release their windows (7153add8), and whole chunks are not copied (dffb02d4) | 1,119 (828 to 1,467) | | Kept |
| Windows scaled by 0.3, as before | 924 (699 to 1,246) | -17% | |
| Chunks copied, as before | 1,131 (810 to 1,321) | +1% | |
| GETs of up to 12 instead of 4 MiB of records (ad015ea4) | 1,336 (1,003 to 1,703) | +19% | Kept |
| No adaptive delivery limit | 1,155 (899 to 1,436) | +3% | |
| Windows of at most 32 instead of 96 MiB | 1,084 (630 to 1,606) | -3% | |
| Windows of twice instead of half the bytes read | 1,215 (821 to 1,620) | +9% | Rejected: downloads could be three times the reads |

- A GET still transfers at most 4 MiB, so the download memory and incompressible history are unaffected.
- Without the copy, the tiering loops take 0.15 instead of 0.25 to 0.29 cores, and the shards 0.04 more. Parts of chunks are still copied, so a small result cannot keep a whole chunk allocated.
- **GETs without the SDK's pipeline (bd898eb1).** Half of a GET's CPU time went into marshalling, the resolution of its endpoint and authentication scheme, and unused response fields; parsing dates alone cost as much as the socket reads.
  With only the SDK's signer and HTTP client, the download threads take 0.29 instead of 0.53 cores, at 1,016 and 1,004 MB/s. It was expected to raise the rate, and did not. Presigned URLs would save the signature too,
  but a bucket policy can forbid them. A rejected GET is repeated through the pipeline, so a missing object costs two requests.

**Roofline.** Decompression and checksums take 0.8 CPU-s per GB, and the sockets about 0.3. Six cores could deliver about 5 GB/s. In this layout the consumers take 1.5 CPU-s per GB on the same CPUs, and the store 0.9 on two.

## The final comparison

b2a9327a and 0.1.0 alternated, and every run was verified. Parentheses have the CPUs that the host withheld, which decided most single results. Four clusters, two of each version, failed to start because
the benchmark chose an ephemeral port; their runs were made on another machine or later.

| | 0.1.0 | b2a9327a |
|---|---|---|
| A consumer 30 s behind, MB/s | 171 (1.7), 288 (1.4), 290 (0.0) | 405 (1.2), 409 (0.6), 422 (1.9) |
| 32 replay jobs, MB/s | 859 (0.5), 867 (0.8), 760 (1.2) | 962 (0.9), 981 (0.3), 1,051 (0.6) |
| The brokers' CPU-s per GB of that replay, with the live load | 3.8, 3.9, 4.3 | 3.3, 3.6, 3.2 |
| 8 replay jobs, MB/s; too disturbed to compare | 543 (2.6), 780 (1.7), 463 (3.2) | 1,068 (0.5), 385 (3.3), 802 (1.9) |
| Restart, seconds until it serves | 4.9 (0.0), 4.9 (0.9), 4.5 (0.4) | 5.4 (0.7), 5.2 (0.3), 6.8 (1.9) |
| The longest delivery gap of those runs, ms | 206, 189, 301 | 685, 823, 640 |

The catch-up takes 0.5 s, with the consumer's first fetches, and misses 500 MB/s. The longer gaps came with a high p99 after the broker's return, and their cause was not found.
One more pair on another machine had the opposite order: 547 ms on 0.1.0, and 393 ms. The workload replay-rebuild was not part of this comparison.

| Load, records/s | p99 of 0.1.0, ms | p99 | Median cores of 0.1.0 | Median cores |
|---|---|---|---|---|
| 100 random bytes, 40,000 | 35 (1.7), 29 (1.2), 71 (1.9) | 38 (1.2), 171 (1.5), 26 (0.0) | 1.52 | 2.07 |
| 800 KB, 20 | 41 (0.5), 30 (0.3), 46 (1.1) | 40 (0.5), 58 (1.5), 41 (0.6) | 0.35 | 0.68 |
| Fleet on a 100 ms tick, 6,000 | 69 (0.8), 55 (1.0), 190 (4.1) | 155 (3.6), 29 (0.0), 67 (0.8) | 0.66 | 1.17 |
| gzip, 4,000 | 41 (2.5), 18 (1.5), 64 (2.1) | 54 (2.2), 27 (1.3), 24 (0.9) | 1.36 | 1.67 |
| snappy, 10,000 | 17 (0.2), 37 (1.5), 27 (1.9) | 21 (0.5), 25 (0.7), 140 (3.3) | 1.44 | 1.83 |
| lz4, 10,000 | 35 (1.1), 34 (1.7), 16 (0.3) | 43 (1.4), 20 (0.2), 24 (0.3) | 1.54 | 2.09 |
| zstd, 10,000 | 66 (1.0), 96 (2.7), 93 (2.4), 115 (1.6) | 25 (0.0), 25 (0.0), 87 (1.6) | 1.50 | 1.96 |
| One partition, 20,000 | 3,178 (2.2), 7,045 (1.9), 10,093 (2.0) | 22,151 (2.6), 20,578 (1.6), 3,834 (0.0) | 1.24 | 1.60 |
| The same on a second machine | 11 (0.0), 7,078 (2.9), 1,745 (1.0) | 7 (0.0), 1,917 (1.2), 22,020 (3.7) | 0.99 | 1.09 |
| 500 topics, 3,000 | 32, 28, 26 | 45, 40, 49 | 0.88 | 1.24 |
| Ten consumer sets, 3,000 | 26 (0.7), 83 (3.1), 16 (0.1) | 184 (3.2), 21 (0.0), 92 (1.6) | 1.71 | 1.91 |
| TLS, 10,000 | 76 (2.5), 12 (0.0), 17 (0.8) | 51 (1.0), 31 (1.4), 28 (0.9) | 1.45 | 2.00 |

Creating the 500 topics took 5.1 instead of 4.3 s. A first series with the tick had 4 instead of 4,000 connections by mistake, and overloaded both versions: p99 was 0.6 to 22 s on 0.1.0, and 8 to 22 s.

### Incompressible records and lz4 producers

Ladders of five steps, each with three windows of 3 s, after 35 s of warm-up. A cell has each run's highest passing step, in thousands of records/s; 0 means that 15,000 failed. Bulk is in MB/s, of 15 s after 15 s. Kafka ran once, on a lower ladder.
The generator took 1 to 3.7 of the 8 CPUs and the hosts up to 4.1, so these are not the brokers' limits, and a version that takes more CPU time also slows its clients.

| | Kafka | 0.1.0 | b2a9327a |
|---|---|---|---|
| fleet, incompressible | 7 | 25, 35, 25 | 15, 0, 15 |
| fleet, lz4 | 10 | 45, 45, 35 | 35, 45, 25 |
| gateway, incompressible | 15 | 90, 90, 45; 90 was the last step | 45, 30, 30 |
| gateway, lz4; too disturbed to compare | 8 | 0, 15, 0 | 15, 15, 15 |
| bulk, incompressible | 172 | 255, 230, 237 | 270, 257, 305 |
| Its CPU-s per GB | 22.8 | 10.0, 10.0, 10.1 | 13.3, 12.9, 10.7 |
| bulk, lz4 | 312 | 171, 306, 373 | 321, 249, 269 |
| Its CPU-s per GB | 10.1 | 8.1, 7.0, 6.1 | 8.9, 10.9, 10.6 |

The upload backlog grew in every incompressible bulk run but the last of 0.1.0, so those rates do not last. Kafka uploaded almost nothing during its lz4 run.

The first incompressible gateway pair was undisturbed. At 90,000 records/s the brokers took 2.88 instead of 2.18 cores, of which the tail encoder had 0.27 and the S3 client 0.20, and the store took 0.93 instead of 0.25.
Such records pay for the tail upload and the earlier closing of segments, and gain nothing from compressed segments.
