# A tail object waits for the successors of a limited producer

**Decision.** If a producer's window and batches are full, and the store is steady, a collection waits for the requests that follow that producer's acknowledgements. It compresses the other batches meanwhile.
At 110,000 records/s on the fixed store, that lowered the p99 from 276 to 67 and 76 ms in the undisturbed runs. **It does not reach 50 ms.**

## The problem

In `stock`, one key has 1.18% of the records, so it alone decides the p99. Its producer sends five batches of 15.5 records per round trip, so 110,000 records/s need a round trip under 59.7 ms.
A trace of that connection showed 61 to 64 ms, although its parts add up to 46: 2.5 in the client, 3.5 of replication, 5 of collection and 35 of PUT.

The rest is the rhythm. A broker that spends its budget starts a collection every 20 ms, and a request that is sent in response to an acknowledgement keeps its phase. So every round trip is a multiple
of 20 ms, and 46 becomes 60. No change that saves less than 6 ms gains anything, which is why the [earlier screening](write-path-tuning.md) found nothing.

## Options in a model

One backlogged connection in virtual time, with log-normal stages fitted to the histograms; one seed of 60 s. Cells have the mean round trip in ms, and the PUTs a second. The model reproduces the 61 ms.

| Rule | Fixed | Express |
|---|---|---|
| A collection every 20 ms | 60.9; 50 | 37.4; 50 |
| Every 23; 25; 27 ms | 61.3; 58.8; 58.7 | 37.9; 37.4; 37.6 |
| Always wait until 7 ms after a confirmation that is due | 58.2; 41 | 37.1; 41 |
| The same with 10 ms | 55.4; 38 | 33.9; 36 |
| Every 20 ms, and collect before the commit | 58.8; 50 | 32.2; 50 |
| Wait until the released requests are committed, and compress meanwhile | 54.7; 50 | 29.5; 50 |
| Also keep 20 ms to the next collection | 52.8; 45 | 28.8; 44 |
| **Also wait for a confirmation that is due within 8 ms** | 50.6; 43 | 28.4; 42 |

In the last three, other records wait 14.7 to 15.7 ms for their PUT instead of 14.8, because the compression overlaps the wait.

## Options on real brokers

Variants alternated in one cluster on an otherwise idle machine, in steps of three 2 s windows, twice. The second time, a `SCHED_IDLE` loop ran on each CPU, which keeps the host from withholding time
but makes the kernel balance worse. Cells have the consumers' p99 and the connection's round trip, in ms. All but the first row have a tail encoder that the shard preempts.

| `stock`, fixed, 110,000 | Without the loops | With them |
|---|---|---|
| Unchanged | 303; 64 | 391; 75 |
| Compress 7 ms before each collection | 187; 63 | 424; 66 |
| That, with a collection every 25 ms | 336; 65 | 504; 78 |
| Always wait 10 ms after a confirmation | 203; 63 | 203; 70 |
| That, and compress meanwhile | 76; 67, then 55; 59 | 885; 79, then 155; 64 |
| That, with the shard alone on one CPU | 57; 60 | 52; 59 |

Waiting always was rejected: it delays every client, and on the express store the acknowledgement p99 rose from 95 to 124 ms. The first such screening was void, because the host withheld 4 to 9 CPUs.

The decision was then built in two steps. **Without the lookahead it gained nothing**: the confirmation came just after the collection had started, so only 9 of 33 round trips waited.
Commit 15c272bf, with it, against its parent, in three alternating runs with windows of 3 s. A star marks a step in which the host withheld 0.8 CPUs or more.

| Consumer p99, ms | Parent | With the wait |
|---|---|---|
| fixed, 90,000 | 811\*, 50, 60 | 50, 113\*, 58 |
| fixed, 100,000 | 1,507\*, 59, 74 | 55, 778\*, 53 |
| fixed, 110,000 | 6,193\*, 128\*, 276 | 76, 1,663\*, 67 |
| standard, 65,000 | 150\*, 40, 52 | 49, 76, 69 |
| express, 120,000 | 6,226\*, 528\*, 49 | 67, 301\*, 141\* |
| express, 145,000 | 6,717\*, 3,146\*, 45 | 83, 3,965\*, 803 |

**It lost on the standard store**, where the wait delays the object that would repeat a slow PUT. So there is none if the upload time deviates from its median by more than 8 ms on average.
The express store has too few undisturbed steps for a result. [Performance](../docs/performance.md) has the figures of the final rule.

## Pacing after a backlog

In one step at 65,000 on the standard store, pacing was off, and the p99 was 84 ms instead of 47. The previous step had left a backlog, whose requests are full whatever their interval, and their outliers
dominated the regression of `RequestGrowth` for seconds. It now ignores them. In the model, the p95 from 2 to 4 s after a backlog fell from 55 to under 35 ms.
**Wrong guess:** ignoring every request with a full batch. That also drops most samples of a busy producer without a backlog, and its connection's p99 at 90,000 was 53 ms instead of 45.

## What stands in the way

- **A limited connection is not paced**, so its five requests travel together, and its other partitions, with 3% of the records, wait for up to a whole round trip. That alone gives a p99 of 50 to 55 ms from 90,000 records/s on.
- **Compression.** zstd has half of a saturated broker's samples. A tail block of 6 KiB takes 4.9 ns per byte and shrinks 3.7 times; one of 64 KiB takes 2.4 and shrinks 4.3 times. Other parameters of level 1 gain nothing,
  level -1 and lz4 save at most half of the time and give 40 to 70% more bytes. One frame across partitions, compressed as the batches arrive, would shorten the collection by about 4 ms; it needs a new object format.
- **The scheduler.** With the shard alone on one CPU, the p99 of replication was 8.5 and 9.6 ms instead of 12 to 57. That [layout](thread-layout.md) harms `fleet`, so it needs a rule that chooses it.
- **`batching-fleet`** is limited by pacing's test of growth, which excludes connections of about 100 records/s. At 90,000 the p99 was 68 to 84 ms, and 60 to 67 with a constant interval and without that test,
  which halves the rate of threads that wait for each acknowledgement.
