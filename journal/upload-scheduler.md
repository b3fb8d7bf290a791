# Uploads to a store with too little bandwidth

**Decision.** One delay-based scheduler per broker gives tail objects priority over segments and redundant bytes, paces the tail when that is not enough, and admits connections fairly.
[Upload scheduling](../docs/architecture.md#upload-scheduling) has its rules. Brokers do not coordinate: each class yields at a shorter queue than the one above it, which also orders the classes of different brokers.

## The problem, and the result

Every byte is uploaded twice, and a segment, which could wait for hours, had the same priority as a tail object.

Three brokers, the embedded store behind 30 ms, four stock Java producers with `batch.size=262144` and 10 MB/s of incompressible records to 48 partitions, and 30 small records a second on another topic. Everything shared six CPUs of a busy machine.
Each cell is **one run**, and has the acknowledged share of the ingest; the large clients' live p99; the small client's acknowledgement p99 in ms. All records were verified.

| Limit ÷ ingest | Before, shared | Before, per broker | After, shared | After, per broker |
|---|---|---|---|---|
| 200% | 91%; 4,685; 7,500 | 85%; 6,411; 8,774 | 100%; 52; 195 | 100%; 1,235; 802, with the start of the limit |
| 120% | 55%; 20,795; 27,364 | 45%; 21,626; 21,626 | 100%; 24; 100 | 100%; 149; 257 |
| 80% | 47%; 49,282; 29,597 | 39%; 49,282; 34,625 | 77%; 11,547; 181 | 75%; 9,490; 220 |

The phases took 44 s each, in this order, and their last 33 s count. The runs after the change used development builds, whose thresholds were adjusted afterwards.

**Ten minutes at 80%** on ab999d1e, with 7 MB/s and one replica so that the data fitted into memory: 76.5% was acknowledged, no write failed, and `status` named the cause. The small client's acknowledgement p50 and p99 were 149 and **366 ms**, including the start of the limit,
which misses the aim of 300. The machine was overloaded: without a limit, that p99 was 301 ms. 71 of the 97 seconds with an acknowledgement above 300 ms lay in the first three minutes.

## Design

- **The signal is the fastest confirmation of 250 ms.** A mean or a p99 cannot tell a queue from S3's long tail.
- **Bodies are paced, not only starts.** A part has 8 MiB, which is a second of a small link. A paused body must still end within its timeout, so after 8 s the oldest goes on at 256 KiB/s, and the others are abandoned.
- **The tail is paced by rate, and the backlog stays in the log.** Keys are confirmed in order, so a small write waits for whatever was sent before it. One request of 1 MB is 370 ms of a broker's share here, so admission alone could not give 300 ms:
  collections must let small partitions pass.
- **Admission is a window, not a quota.** It needs no estimate of each client's demand, and leaves no bandwidth unused. The unit is the connection, because default client ids are equal on all hosts. A request waits before its append, so none is stored and then timed out.
- **Prefixes** were already spread over 16 slots by broker.
- **Slow connections.** The SDK gives no access to a connection. Its pool is a stack, so a slow connection would even serve the next PUT. A HEAD with `Connection: close` right after the slow PUT takes it from the pool.

## In virtual time

`SchedulerComparison` runs the real scheduler, pipeline, segment pacer and admission against a link that concurrent bodies share in fragments of 64 KiB. Its producers have five requests in flight, and their replies are not paced. The limit starts after 20 s.
Cells have the acknowledged share of the ingest; a small client's acknowledgement p50/p99 in ms; and the segment uploads as a share of the ingest. One seed each.

| Store, brokers | No limit | 200% | 120% | 80% | 30% |
|---|---|---|---|---|---|
| Fixed, 1 × 3 MB/s | 100%; 50/61; 100% | 100%; 61/133; 51% | 100%; 148/401; 1% | 75%; 96/171; 0% | 26%; 181/479; 0% |
| Fixed, 3 × 3 MB/s | 100%; 50/61; 101% | 100%; 58/205; 82% | 100%; 66/249; 10% | 78%; 105/183; 1% | 28%; 186/386; 1% |
| Fixed, 12 × 33 MB/s | 100%; 57/70; 100% | 99%; 62/234; 71% | 100%; 67/240; 18% | 78%; 135/217; 1% | 29%; 132/285; 0% |
| Standard, 1 × 3 MB/s | 100%; 60/115; 100% | 100%; 118/509; 44% | 100%; 151/374; 2% | 73%; 136/360; 1% | 25%; 217/589; 1% |
| Standard, 3 × 3 MB/s | 100%; 60/117; 101% | 100%; 126/630; 75% | 100%; 174/597; 15% | 76%; 154/384; 1% | 28%; 209/491; 1% |
| Standard, 12 × 33 MB/s | 100%; 88/160; 100% | 100%; 214/715; 90% | 100%; 228/676; 20% | 78%; 251/525; 1% | 29%; 242/574; 0% |
| Standard, 90% correlated, 1 × 3 MB/s | 100%; 66/204; 100% | 100%; 114/489; 50% | 100%; 114/274; 1% | 68%; 111/269; 1% | 24%; 187/439; 0% |
| Standard, 90% correlated, 3 × 3 MB/s | 100%; 65/197; 101% | 100%; 119/510; 60% | 100%; 129/597; 12% | 76%; 147/376; 1% | 28%; 226/740; 1% |
| Standard, 90% correlated, 12 × 33 MB/s | 100%; 96/232; 100% | 100%; 231/675; 93% | 99%; 235/568; 20% | 78%; 228/462; 1% | 29%; 232/484; 0% |

`PipelineComparison` is unchanged within 5% on its unlimited stores, except for the p99 and p99.9 with 90% correlation: 214 and 363 ms, against 203 and 321. **It is worse on a variable store with a limited link**: 163/403 ms against 107/312 at 7 MB/s, and 109/377 against 91/246 at 10 MB/s.
Segments now share that budget, and its thresholds must be so high that false alarms cannot starve them.

## What failed

| Attempt | Result |
|---|---|
| Reacting only to confirmations, and a minimum rate of 320 KiB/s for every running body | On real processes, 3% acknowledged at 80%, worse than no scheduler. Twelve bodies exceeded the link, the delay stayed, and was taken for latency. Objects then grew to seconds, and samples became rare. A period now also ends with the age of the oldest key |
| Learning the store's variation all the time | The broker's own queue raised the threshold, which raised the queue: a p50 of 180 to 330 ms at 120% |
| Learning it only while no upload waits | On the unlimited, correlated store, false alarms cut the segments to 35% of the ingest, and a store that became variable was never recognized. Overtaken PUTs now show variation: a queue does not reorder objects of equal size |
| Recognizing variation by the mean delay, or by slow objects of the usual size | Bursts on a full link look the same: 292/1,111 and 128/629 ms at 120% |
| Objects of at most 40 ms of the recent rate after any queue | No gain at 120%, and worse on the correlated store. It did not break up the bursts of producers whose five requests are confirmed together |
| A size limit in compressed bytes, applied to uncompressed batches and divided among the shards | A healthy store's consumer p99 rose from 43 ms to between 350 and 690 at 90,000 records/s. The model had one shard and no compression |
| Admitting a request at its timeout, with a throttle time that grows with its client's share | With 40 heavy clients, requests took 45 to 87 s: all clients resumed together |
| Counting every wait for an earlier key as a queue, and pauses of up to 100 s | At full size, one of twelve store servers stalled for 20 s. 26 brokers cut their tails to between 2.5 and 9 of 33 MB/s, and gateways then paused for up to 100 s. Overtaken keys no longer count, and a pause is at most a quarter of the limit's duration. In virtual time, the tail is then paced for 5% of such a stall instead of 32%, with one seed; [others were worse](other-inputs.md#repeated-blocks-at-high-rates) |
| Pausing clients whenever the queue is long | Four clients left the store idle: 14% acknowledged at a limit of 30%. Pauses now need six waiting clients |

## Uploading less

Under a limit that lasts until the disks are half full, two uploads halve the ingest: 40% at a limit of 80%.

**UploadPartCopy** was not built. S3 requires 5 MiB for each part but the last, from one range of one object. A partition's run in a tail object is 20 ms of its rate, so that needs 260 MB/s in one partition; in the runs above it was about 256 KiB at most.
Waiting for longer runs does not help: a stock producer has at most five batches of a partition in flight, which is 1.25 MiB even with `batch.size=262144`.

**Larger runs, uploaded once.** The trial left every backlog above 128 KiB out of the tail objects, closed its segment, and acknowledged it from there, with unpaced segment uploads. It is commit bffe994f, which 5ef3eff2 removes. One run of 30 s at 80%:

| | Uploaded per acknowledged byte | Acknowledged | Small client's acknowledgement p99 | Segments |
|---|---|---|---|---|
| Tail objects first | 1.03 at first; 2 in the end | 77% at first; about 40% in the end, in virtual time | 181 ms | Of the configured size |
| The trial | 1.25 | 53% | 7,800 ms | 13 a second, of 0.5 MB |

It wins only once the disks are half full, by a third, and its segments are 500 times as many as those of 256 MiB, for the whole retention. Pacing them might have repaired the small client's latency, but not that. `remote.ack.enable=false` already uploads a large backlog only once.

## What remains

- **The start of a limit** stalls acknowledgements for 1 to 3 s: it takes 750 ms to detect, and the sockets' buffers already hold megabytes of segments. At 120%, clients then need up to 35 s to catch up.
- **A limit for each broker, just above its ingest,** leaves little to absorb bursts; see the first table.
- A small client that writes to the partitions of a heavy one waits behind their backlog, which is the window and one request. An idempotent librdkafka producer, which sends one partition per request, had an acknowledgement p50 of about 4 s beside a heavy one at a limit of 67%.
- A broker for which no acknowledgement waits has no signal, so its segments do not yield to other brokers' tails.
- With so many heavy clients that their requests in flight take over 30 s of the store's rate, some time out: in virtual time with 16 clients of 5 MB on 2.7 MB/s, but not with 12.
- Brokers whose wall clocks differ by over 150 ms do not empty a shared queue together. That was not simulated.
