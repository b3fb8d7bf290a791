# Other inputs against the previous release

No load was to be more than 10% slower than on 5d182ba3, the last commit before the new write path. Transactions and one busy partition are faster, and `read_uncommitted` consumers get their records several times sooner, except with lz4 and `bulk`.
**Eight loads at a fixed rate took 12 to 49% more CPU time** outside the compiler in at least one pair of runs, because the same records arrive in more rounds. `bulk` had 0.9 to 2.2 times the rate, and commits are within the noise.

## Method

`scripts/benchmark compare --systems old=DIR,new=DIR` with default settings and the fixed store: three brokers of 2 CPUs, 3 CPUs for the controllers and the store, and 3 for the generator. A run measured 12 s after 25 s, or 10 s after 15 s with `bulk`'s producers.
Every run was verified. **Each cell is one run, on a machine whose other programs took 6 to 24 of its 32 CPUs, some of them the brokers'.** Differences below about 15% are noise: the same build took 1.19 and 1.07 cores for one load.
"Cores" are those of the three brokers without their compiler threads, which took a further 0.2 to 1.3. The builds were close to aa26a4b6, or, with a star, to 006e15b6, and with two stars to 837abe13.

| Load, records/s | Cores before | Cores | Change | Consumer p50 / p99 before, ms | Now |
|---|---|---|---|---|---|
| One partition, `large-batch`, 20,000 | 0.72 | 1.07 | **+49%** | 95 / 136 | 10 / 49 |
| Ten consumer sets, 3,000 | 1.64 | 2.30 | **+40%** | 102 / 245 | 11 / 48 |
| The same with `read_committed`\*\* | 1.66 | 1.75 | +5% | 88 / 131 | 122 / 352 |
| gzip, 5,000\* | 1.48 | 1.96 | **+32%** | 131 / 266 | 18 / 528 |
| 100 bytes, 40,000 | 1.66 | 1.98 | **+19%** | 127 / 230 | 54 / 143 |
| Incompressible, 20,000 | 1.75 | 2.02 | **+15%** | 98 / 160 | 16 / 41 |
| TLS, 10,000 | 2.21 | 2.52 | **+14%** | 101 / 211 | 20 / 68 |
| A restart, 5,000 | 1.47 | 1.65 | **+12%** | 99 / 459 | 11 / 162 |
| 1,000 partitions, 8,000 | 2.09 | 2.17 | +4% | 97 / 152 | 25 / 90 |
| zstd, 10,000\* | 2.02 | 1.98 | -2% | 101 / 201 | 24 / 116 |
| lz4, 20,000\*; beside a system test | 1.62 | 1.46 | -10% | 177 / 455 | 195 / 995 |
| 800 KB, 30 | 0.71 | 0.58 | -18% | 66 / 113 | 16 / 69 |
| `bulk`, incompressible, 70,000: first pair\* | 1.39 | 1.19 | -14% | 418 / 840 | 266 / 516 |
| Second pair\*\* | 1.19 | 1.23 | +3% | 362 / 627 | 283 / 549 |

The restarted broker served after 6.0 instead of 6.4 s, and every ISR was complete after 7.8 instead of 8.2 s.

| Closed loop | Before | Now | CPU time before | Now |
|---|---|---|---|---|
| `bulk`, MB/s: first pair | 89 | 120 | 20.6 s/GB | 22.0 |
| Second pair\*\* | 129 | 117 | 21.5 s/GB | 20.1 |
| `one-partition`, MB/s\* | 51 | 67 | 20.7 s/GB | 19.4 |
| Transactions/s of 64 producers\* | 229 | 364 | 5.3 ms each | 3.4 |
| Offset commits/s of 50 clients, on the embedded store\* | 1,672 | 1,574 | 0.45 ms each | 0.46 |

These rates are those of a contended machine, and no limits of the product.

Five loads were repeated on 32d4a5c0, whose compiler has a lower priority. On shared CPUs its code therefore stays unoptimized for longer, so both sums are given.
In the first two rows the generator was 30 and 85 ms late at p99, against 11 and 17 ms before, so those latencies are partly its own.

| Load | Cores before; with the compilers | Now | Consumer p50 / p99 before, ms | Now |
|---|---|---|---|---|
| Ten consumer sets with `read_committed` | 1.24; 2.34 | 1.76; 2.48 | 136 / 243 | 125 / 432 |
| lz4 | 1.63; 2.65 | 1.87; 2.62 | 124 / 395 | 153 / 516 |
| gzip | 1.41; 2.52 | 1.76; 2.54 | 133 / 274 | 36 / 157 |
| One partition | 0.73; 1.15 | 0.98; 1.27 | 97 / 145 | 10 / 32 |
| `bulk` | 130 MB/s, 15.3 s/GB | 282 MB/s, 12.8 s/GB | | |

**lz4 and `read_committed` had the higher p99 in both of their pairs.** Only a quiet machine can show whether the product or the generator causes that.

## Where the additional time goes

Before, a confirmed PUT released all requests and fetches together, about 20 times a second. Now responses are paced, and `read_uncommitted` fetches are answered at each commit. With ten consumer sets, `read_committed` removed nearly all of the difference in one pair, but not in the other.
With gzip, the shards took 0.93 instead of 0.57 cores and the WAL threads 0.48 instead of 0.25, and both were scheduled 1.9 times as often. The profiles are flat; their largest entries are the kernel's context switches and wake-ups.
The 150 instead of 60 PUTs a second cost nothing more: the threads of the tail and of the store's client take about 0.22 instead of 0.34 cores. No counted limit explains these light loads, whose cost is per round and not per byte.

Longer intervals were tried as a change of `Pacing`'s constants: full intervals from 2,500 instead of 10,000 appends a second, and up to 2.5 instead of 1 ms between syncs. They are not in the product.

| Load | Cores | With longer intervals | Consumer p50, ms | With longer intervals |
|---|---|---|---|---|
| Ten consumer sets | 2.31 | 1.83 | 11 | 15 |
| One partition | 1.15 | 1.12 | 15 | 14 |
| 100 bytes | 2.35 | 2.29 | 17 | 17 |

## Tail blocks that do not shrink

The tail encoder tried zstd on every block. It now shares `CompressionPolicy` with the segment files: no attempt on large batches that their producer compressed, and an exponential backoff after a failure.
Tail blocks are often one small record, so a failure counts only for blocks of up to four times its size. With 70 MB/s of incompressible records, the encoder takes **0.03 instead of 0.17 cores**, which is 2 CPU-s per GB; two later runs had 0.02 and 0.03.
An entropy estimate of a sample needs no state, but was not built: it would miss a random value that every record repeats.

## Repeated blocks at high rates

Incompressible `bulk` sent 105 to 175 MB/s of tail objects for 70 MB/s of records, because a busy store looks like a variable one. The rule for [repeating](pipelined-tail-stream.md#hedging-against-repeating) ignored sizes, and had been tested up to 33 MB/s per broker.
Above that, repeated bytes delay their object and fill the window of 32 MiB, **and the stream falls behind**. `PipelineSimulation` ran four virtual minutes per cell, with 80 MB/s per connection. Cells have the p50 / p99 from commit to confirmation in ms, and the bytes sent per new byte.

| Store, compressed MB/s of one broker | Before | A cap of 1.5 MiB, transfer times and hedges | Chance by the window's fill | **Chance by repeated bytes** |
|---|---|---|---|---|
| Standard, 15 | 65 / 117; 3.1 | 64 / 117; 3.1 | | 65 / 117; 3.1 |
| Standard, 33 | 84 / 141; 3.6 | 76 / 143; 2.6 | 75 / 153; 2.3 | 76 / 144; 2.6 |
| Standard, 70 | 160 / 402; 2.2 | 98 / 211; 1.6 | 97 / 245; 1.4 | 94 / 207; 1.9 |
| Standard, 100 | 20,293 / 36,565; 1.5 | 123 / 290; 1.3 | 139 / 449; 1.3 | 127 / 313; 1.5 |
| Standard, 120 | 40,324 / 71,870; 1.4 | 210 / 561; 1.2 | 4,800 / 8,127; 1.2 | 195 / 521; 1.2 |
| 35 ms, p99 90 ms, 90% correlated, 70 | 86 / 169; 1.8 | 69 / 145; 1.1 | 69 / 130; 1.1 | 72 / 134; 1.3 |
| The same, 120 | 11,893 / 18,292; 1.4 | 88 / 243; 1.1 | 86 / 241; 1.1 | 87 / 239; 1.1 |

A repetition now needs a chance of its size divided by 8 MiB, and at least the former 10%. With 10 MiB the stream fell behind at 120 MB/s, and with 6 MiB the p99 rose slightly at 33 and 70 MB/s.

- **The cost.** With 1 GB/s per connection and 100 MB/s, the old rule was faster: 60 / 121 against 65 / 176 ms, for 2.6 instead of 1.7 times the bytes.
- **Real processes showed no gain** in one pair at 23 MB/s per broker, 133 against 138 MB/s of tail objects. The rates at which the stream fell behind were only simulated.
- **The cap** is "Cap repeated tail bytes, and hedge larger objects", which "Remove the cap on repeated tail bytes" removes. It also refuses repetitions that are certain to help: with one stalled server of twelve, the tail was paced for 52 to 90% of the time.

That test of a stalled server **had passed by the luck of its seed**: of 30 seeds, 8 stayed below its limit of 10%, and the mean was 23%. A stalled PUT that a repetition had hidden was no evidence for the [scheduler](upload-scheduler.md), which then took the next stall for a lack of bandwidth.
Now each response to an overtaken PUT of over 500 ms postpones the detection of an overload by 4 s, and all together by at most 12 s. A real limit that begins during such stalls is found that much later.

| 30 seeds | Paced share | Seeds below 10% | Acknowledged share |
|---|---|---|---|
| Before | 23% | 8 | 93% |
| The new rule for repetitions alone | 26% | 10 | 92% |
| With it, 4 s that do not add up | 11% | 17 | 96% |
| 1 s for each response | 11% | 19 | 96% |
| **4 s for each response** | 2.4% | 28 | 97% |
| The same, and spare bandwidth ignores periods without a confirmation; left out as one more rule | 2.2% | 28 | 99% |

Omitting overtaken PUTs from `UploadRate` changed nothing.

## One compression for both followers

Across racks, the leader compressed each follower's frames separately, on the shard. Brokers form groups of three, so both frames have the same batches, but other handles. A compressed frame now has two sections, and
`SharedCompressions` keeps the batches' section until the end of the flush. It compares the bytes, so a follower that lags or has other partitions only misses the cache. The price is one more copy on each side.

With `large-batch` at 40,000 records/s and every follower treated as in another rack, the second stream found over 99.9% of its bytes. In two pairs, zstd on the shards took **0.30 and 0.24 instead of 0.35 and 0.32 cores**, or 1.5 to 2 CPU-s per GB less.
The brokers' totals, 3.19 and 2.76 against 3.07 and 2.88, are within the noise. The bytes on the network were not measured.
Each replica still compresses its own segment files there, and the leader its tail blocks, for 0.6 cores of zstd together.

## 0.2.0 against 0.1.0

Virtual machines with 8 CPUs, three alternating runs of 20 s, and b2a9327a as the final build.

| | 0.1.0 | 0.2.0 |
|---|---|---|
| A consumer 30 s behind, MB/s | 171, 288, 290 | 405, 409, 422 |
| 32 replay jobs, MB/s | 859, 867, 760 | 962, 981, 1,051 |
| Restart, seconds until it serves; [16% slower](restart.md#the-start-with-tail-objects) at first | 4.9, 4.9, 4.5 | 5.4, 5.2, 6.8 |
| Cores of eleven produce loads | 0.35 to 1.71 | 0.1 to 0.55 more |
| Highest rate of incompressible records from gateways, thousands | 90, 90, 45 | 45, 30, 30 |

- **The lagging consumer** first fell to 153 MB/s, because segments closed earlier and local retention counted from the upload. It now counts from when the segment would have closed by size or `segment.ms` (c0c6aabf).
  Closing late would keep records beyond their retention, and a consumer is unknown until its first fetch.
- **Replay** was first 21% slower, because finished streams kept their read-ahead windows. Releasing them (7153add8) gained what scaling them by 0.3 had lost, 17%, and GETs of 12 instead of 4 MiB of records (ad015ea4) 19%.
  Not copying chunks, no adaptive delivery limit and smaller windows changed 3% or less. Larger windows gained 9%, but could triple the downloads. GETs without the SDK's pipeline (bd898eb1) halved their CPU time, and did not raise the rate.
  Separate runs could not rank these, so one cluster switched between them every 7 s. Decompression, checksums and sockets take 1.1 CPU-s per GB.
- **Incompressible records** paid for the tail upload and the earlier closing of segments, and gained nothing from compressed segments.
