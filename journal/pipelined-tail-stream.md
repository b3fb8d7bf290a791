# A pipelined tail stream

**Problem.** A stream had one unconfirmed key, so a write waited for the running PUT and then for its own. A prototype measured these stages on a 30 ms store, as p50/p99 in ms at 20,000 records/s of stock producers:

| Stage | One PUT in flight | A PUT every 25 ms |
|---|---|---|
| Wait for a PUT slot | 32.3/46.3 | 11.7/24.6 |
| Collection | 0.5/2.5 | 0.2/1.5 |
| Encoding | 3.4/14.2 | 2.1/4.0 |
| Store | 33.1/44.7 | 32.3/45.8 |

The wait is a whole PUT, not half of one: a confirmation released the producers' requests and started the next collection at the same moment, which missed them.
On a store with S3's distribution (**standard**: log-normal, p50 45 ms, p99 200 ms), pipelining alone gains little at p99, because confirmation in order makes one slow PUT delay all later ones.

## What the prototypes showed

With real processes on the standard store and a disturbed machine; acknowledgement p50/p99 in ms. That prototype could not seal or recover its streams. The last five rows also pace replies, which raises the median.

| Variant | Acknowledgement | PUT/s | MB/s |
|---|---|---|---|
| One PUT in flight | 173/457 | 14 | 6 |
| A PUT every 25 ms | 118/360 | 28 | 7 |
| Every 10 ms | 121/362 | 46 | 8 |
| One PUT in flight, hedged after 60 ms | 159/317 | 22 | 9 |
| Every 25 ms, repeating 4 objects | 90/211 | 34 | 15 |
| Every 25 ms, paced | 232/389 | 35 | 8 |
| The same, hedged after 60 ms | 172/281 | 51 | 11 |
| Every PUT twice | 121/191 | 78 | 16 |
| Repeating 1 object | 137/232 | 39 | 14 |
| Repeating 2 | 123/168 | 40 | 18 |

A separate calculation with independent PUTs (median 30 ms, p99 150 ms, 60 MB/s per connection) favored hedging at high rates; commit to confirmation, p50/p99:

| | 1 MB/s | 33 MB/s |
|---|---|---|
| One PUT in flight | 58/231 | 130/354 |
| Window | 53/202 | 66/231 |
| Window and hedge, 48 PUT/s | 50/118 | 64/139 |
| Repeating all unconfirmed bytes | 43/93 | 95/148, 3.9 times the bytes |
| A third of the interval | 55/122 | 60/126 |

The last row bounds what streams shared by several brokers could gain, so they were not built.

## Hedging against repeating

`PipelineComparison` runs the real `StreamPipeline` for ten virtual minutes per row, with 50 PUT/s, 2 ms per collection, an index of 6 kB and 80 MB/s per connection. The load is 5 MB/s in 500 batches a second unless stated.
Cells have the time from a commit to its confirmation as p50/p99/p99.9 in ms, and then the bytes sent per new byte. A hedge counts with its index, so small objects show a high factor. "Correlated" is the share of the variance that all PUTs of 250 ms have in common.

| Store, load | Window alone | Hedging every late PUT | Repeating alone | **Repeating, and hedging if no object follows** |
|---|---|---|---|---|
| Fixed 31 ms | 44/56/58; 1.0 | 44/56/58; 1.0 | 44/56/58; 1.0 | 44/56/58; 1.0 |
| Fixed, 1% of the PUTs 1 s late | 48/592/951; 1.0 | 45/102/854; 1.0 | 45/75/95; 1.05 | 45/75/95; 1.05 |
| Fixed, 5% fail | 46/122/214; 1.0 | 46/122/214; 1.0 | 45/94/112; 1.1 | 45/94/112; 1.1 |
| Standard | 81/258/348; 1.0 | 77/176/229; 1.2 | 57/108/130; 2.8 | 57/108/130; 2.8 |
| Standard, 50% correlated | 70/310/635; 1.0 | 68/211/319; 1.2 | 58/147/207; 2.8 | 58/147/207; 2.8 |
| Standard, 90% correlated | 61/252/471; 1.0 | 61/238/394; 1.2 | 61/202/332; 2.8 | 61/203/321; 2.8 |
| Express (6 ms, p99 20 ms) | 20/37/46; 1.0 | 20/43/53; 1.0 | 20/37/45; 1.0 | 20/37/45; 1.0 |
| Standard, link of 7 MB/s | **97/283/423**; 1.0 | 116/629/752; 1.1 | 110/326/465; 1.2 | 107/312/516; 1.2 |
| Standard, link of 10 MB/s | 92/299/458; 1.0 | **92/201/259**; 1.2 | 91/238/338; 1.7 | 91/246/338; 1.7 |
| Standard, link of 20 MB/s | 86/274/404; 1.0 | 83/183/229; 1.2 | 75/146/186; 3.4 | 75/146/186; 3.4 |
| Standard, 33 MB/s | 89/290/451; 1.0 | 87/192/241; 1.2 | 82/148/188; 3.1 | 82/148/188; 3.1 |
| Standard, 5 batches a second | 51/224/342; 1.0 | 50/153/198; 2.4 | 46/180/256; 1.3 | 46/132/175; 2.3 |
| Standard, one synchronous client | 48/211/345; 1.0 | 47/146/188; 2.4 | 48/211/345; 1.0 | 47/146/188; 2.4 |
| Standard, 40 synchronous clients | 73/266/460; 1.0 | 72/166/211; 1.2 | 52/135/176; 1.9 | 53/131/166; 2.0 |
| Fixed, 50 kB/s on a link of 200 kB/s | 299/474/487; 1.0 | 292/475/489; 1.0 | 252/472/488; 1.05 | 251/472/489; 1.05 |

**Repeating wins under load**, because a hedge starts only once a PUT is late, and takes the token of the next object. It does nothing for a PUT that no object follows, so that case alone keeps its hedge.
Hedging is better on a link with about twice the required bandwidth, and any redundancy loses a little on one that is nearly full. Whether S3's PUT times are independent was not measured.
Hedging every late PUT is commit dd0be11d, which ccafd9fa removes. Both designs limit their redundant bytes in the same way.

**With real processes**, as a check: three brokers, 2,000 records/s of 200 bytes to 200 partitions, replies paced, and one window of 12 s per cell. Everything shared six CPUs of a busy machine, and the designs ran once each, one after the other.
Cells have the acknowledgement's p50/p99 and the consumer's p99 in ms, and the share of the sent bytes that was redundant.

| Store | Hedging | Repeating |
|---|---|---|
| Standard | 203/278; 52; 12% | 122/154; 36; 48% |
| Standard, 50% correlated | 181/313; 63; 13% | 143/211; 48; 50% |
| Express | 31/113; 24; 3% | 50/278; 96; 20% |
| Fixed | 52/79; 21; 0.3% | 70/109; 36; 0.2% |

Repeating lost the last two rows. The machine's load average rose to 149 during its run, which is the likely cause, since the fixed store got almost no repeated bytes; the run was not repeated.
The express row also shows that delays from a lack of CPU time look like a variable store, and cause repetitions.

With 1% or 5% of the store's requests one second late, the same load had an acknowledgement p99 of 109 and 122 ms, against 100 ms without a fault. With 5% of 500s it was 143 ms.

## What failed

- **Repeating until PUTs queue.** The first version repeated unless the fastest of the last 8 PUTs was 40 ms slower than usual. The signal came after the load had tripled: 776/1,901 ms on the 7 MB/s link, and 381/1,127 at 10 MB/s. `SpareBandwidth` then raised a byte rate in steps of 5%; the [upload scheduler](upload-scheduler.md) has replaced that rule.
  Steps of 10% with cuts of 30% were slightly worse on every limited link.
- **A threshold of 20 ms instead of 30** takes the standard store's own variation for a queue: a p99 of 195 instead of 151 ms with 50% correlation.
- **A smaller window while PUTs queue**, instead of spacing the keys, oscillated: 139/520 ms on the 7 MB/s link. With neither, and the following change, the 200 kB/s link had 1,397/2,648 ms.
- **A base latency that rises by 1 ms a second** absorbed a standing queue: 388/645 ms on the 200 kB/s link. It now rises only with PUTs that started alone.
- **Repeating two keys** is better on limited links, but leaves a PUT of one second uncovered more often: a p99.9 of 275 ms, against 95 with three or four.
- **Not tried:** PUTs without the SDK's request pipeline, which the prototype measured at 0.3 instead of 1.5 ms of CPU time each. The encoder runs at live priority while a client waits; that gain was not measured by itself.
- **What remains.** The last row of the simulated table is the worst case, in which the index is larger than the records. One PUT after the other would take about 120 ms there, by calculation.

## The seal

The first design sealed the first absent key and ignored all later objects. With repetition, acknowledged records lie beyond an absent key, so that seal loses them (`WITHOUT_REPEATS_IN_SEAL` in the model).

| Question | Choice | Rejected |
|---|---|---|
| What ends a stream? | Seals under the whole window above its highest object, and under its unconfirmed holes. Nothing can change afterwards, so a second seal yields the same, and no object lies above the end | One seal: the writer's other PUTs still land and can confirm it. Deletion and `verify` would need a rule for objects above the end |
| Which absent keys are holes, and which are lost objects? | Each object records the first unconfirmed key. An absent key below it is repeated by a later object, or is reported as damage | Treating the last 16 keys alike: a vanished object would silently cut off acknowledged successors, even on an idle stream |
| What of the objects above a hole? | Their sections count if they continue their partition | Ignoring them: with `remote.ack.enable=false` they hold acknowledged records |
| How is a running writer overtaken? | One more seal ahead, at a distance that doubles with each attempt | Following it key by key: a pipelined writer is faster |

A seal therefore takes 16 concurrent PUTs instead of one, and leaves 16 empty objects. It needs one listing instead of two. Streams of level 3 need no special case: each of their objects counts as confirming its predecessors.
