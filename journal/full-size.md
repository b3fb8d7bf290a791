# The main job at full size with pipelined tail PUTs

## Questions

1. Is 1.5 GB/s carried on 45 brokers and 3,000 partitions, with the default broker settings and the producer settings of `docs/migration.md`?
2. Is the consumers' median at most that of `remote.ack.enable=false` plus 10 ms?
3. Where does the time go now? What do the tail objects cost, does the upload scheduler limit a healthy store, and is a healthy cluster reported as unhealthy?
4. What does the controller compute and send, now that progress reports have left its log?

One machine cannot answer: the load on the controller and on the store grows with the broker count. The cluster has the shape of [the run of 0.2.0](full-size-0.2.0.md), so that the tables compare.

## Answers

1. **Not wholly.** For a busiest partition of 16.8 MB/s the manual gives `batch.size=1048576`. With it the cluster delivered 1,499 MB/s, but that partition got 14.0 MB/s and fell 19 s behind.
   It kept up in the later run with the fault, in which the third busiest fell behind instead, on a generator that was losing about two CPUs.
2. **No: 157 ms against 57.** At 750 MB/s it was 59 against 51, in one pair of 18 s, whose run without remote acknowledgements had the hedging bug described below.
3. **In replication, on brokers that lack CPU time.** The wait for a PUT has halved, but 60% of the tail's bytes are repetitions, and the tail now costs more CPU time than before. See [what stands in the way](#what-stands-in-the-way).
4. The metadata log has 46 kB/s instead of 529, and the controllers send 3.5 MB/s instead of 26. **Their CPU time has hardly fallen**: 0.82 CPUs against 0.89 for 0.2.0 on the same machines.

**These hosts were much worse than those of the earlier cluster**, so 0.2.0 was run on them once as a control. It had a consumer median of 305 ms there, and of 147 on the earlier cluster.
Against that control the consumers' median has halved, the acknowledgements' median is unchanged, and **p99 is worse**: 13 s against 5. Each figure is one run, and the hosts changed within minutes.

## Set-up

That of [the earlier run](full-size-0.2.0.md#set-up): 89 virtual machines with 4 CPUs, 12 MinIO servers behind routers that add 30 ms, and default node settings. One cluster ran for 38 minutes, which took 230 core-hours.

- Runs 1 to 6 have commit c14bcebc, and found two bugs. Runs 8 to 11 have ab999d1e, which has their fixes. Runs 1, 7 and 8 began on new processes with empty disks, so the JIT compiler took 0.15 to 0.2 CPUs.
- Machines were replaced because their hosts withheld CPU time: one before run 1, and ten (three brokers, four stores, three generators) before run 7, chosen from twelve new ones. Others then lost as much.
- The first attempt at run 7 never started, because the scripts set an environment variable that the nodes refuse. That took the time of a planned run without repetitions.
- MinIO was slow to free deleted objects, and its memory was 90% full at the end of run 9. A loop emptied its trash directory during runs 10 and 11.

## Single requests

All 1,397 million sent records were verified; no run is void. Latencies are p50 / p99 in ms, measured as before. Batches have 1 MiB unless stated. "Local" is `remote.ack.enable=false`, switched on the same topic.

| Run | Seconds | MB/s | Never sent | Acknowledgement | Consumer | Before: MB/s; acknowledgement; consumer |
|---|---|---|---|---|---|---|
| Limit: 12.5 ms of linger and 7.5 of hops; a PUT of 33 for the acknowledgement | | | | 53 | 20 | 53; 53 |
| Relay, first; last | 20; 20 | 1,512; 1,508 | | | 15 / 736; 28 / 2,324 | 10 / 270; 9 / 5,898 |
| **1** defaults, 256 KiB | 60 | 1,407 | 4.2 million | 317 / 14,483 | 232 / 30,540 | 1,434; 153 / 21,758; 165 / 66,322 |
| **2** local, 256 KiB | 60 | 1,495 | 0 | 63 / 6,390 | 70 / 6,521 | 1,500; 39 / 569; 42 / 578 |
| **3** defaults; a store server stalls | 60 | 1,337 | 1.5 million | 594 / 34,865 | 602 / 97,518 | |
| **4** local, after five generators had joined late from run 3 | 28 | 1,507 | 0 | 70 / 3,326 | 77 / 1,712 | |
| **5** defaults; a store server stalls | 60 | 1,449 | 343 | 281 / 26,739 | 153 / 30,802 | |
| **6** local | 60 | 1,496 | 0 | 61 / 1,704 | 67 / 1,778 | |
| 5; 6 at half the rate | 18 | 749; 757 | | 150 / 1,008; 49 / 1,065 | 59 / 885; 51 / 942 | With 256 KiB: 755; 114 / 3,162; 116 / 3,080 |
| **7** the control: 0.2.0, defaults | 60 | 1,487 | 1 | 299 / 4,522 | 305 / 5,439 | 1,502; 141 / 1,262; 147 / 1,409 |
| **8** defaults | 60 | 1,499 | 6,470 | 303 / 12,255 | **157** / 13,435 | The same |
| **9** local | 60 | 1,487 | 2,207 | 52 / 4,489 | **57** / 8,520 | |
| **10** as 8, with replay, failover and rebuild; `request.timeout.ms=3000` | 105 | 1,489, and 1,099 of replay | 2,877 | 305 / 7,766 | 179 / 16,122 | 1,502; 172 / 2,064; 177 / 2,146 |
| **11** as 8, at 2.0 GB/s; the three busiest partitions fall behind | 22 | 1,982 | | 317 / 4,620 | 179 / 12,845 | 1,980; 239 / 2,343; 246 / 3,031 |
| 11 at 2.5 GB/s | 22 | 2,281 | 192,659 | 729 / 13,369 | 647 / 18,874 | 2,499; 406 / 8,913; 408 / 13,173 |

The first table has the gateways' view, and the second the brokers' histograms, as p50 / mean / p99.

| Client metric of the median generator, ms | Before | Control | 8 | 9 |
|---|---|---|---|---|
| In the producer's queue | 30 | 52 | 56 | 24 |
| Request | 134 | 224 | 266 | 49 |
| Fetch, including its wait for records | | 76 | 20 | 12 |

| Stage, ms | Before, mean | 8 | 9 | 5 at half the rate |
|---|---|---|---|---|
| Append | | 0.5 / 3.5 / 40 | 0.2 / 2.2 / 20 | 0.1 / 1.0 / 15 |
| Replication | 17, with the append | 34 / 73 / 543 | 16 / 35 / 408 | 14 / 30 / 246 |
| Wait for a PUT, with the collection | 49 | 21 / 26 / 145 | | 21 / 21 / 70 |
| PUT | 44 | 50 / 63 / 321 | | 45 / 50 / 127 |
| Pacing | | 0.4 / 4.8 / 118 | 0.1 / 1.6 / 19 | 0.3 / 6.6 / 123 |
| Whole Produce; the control had a mean of 211 | 115 | 139 / 213 / 1,228 | | |

The replication stage does not explain the whole difference between the consumers' medians of 8 and 9. The producer's queue adds 32 ms, and the histograms count batches, about half of which come from small clients. The rest was not measured.

## Phases

Times are in seconds, from runs 8 to 10. The limits are counted [as before](full-size-0.2.0.md#phases).

| Phase | Limit | Half | 90% | Last | Long tail | Before: half; 90%; last | Why the last were last |
|---|---|---|---|---|---|---|---|
| Cluster start | 5.8 | 11.4 | 12.0 | 12.2 | 0.2 | 7.9; 8.2; 8.6 | Slower machines: the last three lost 1.1 to 1.7 CPUs |
| Topic creation | 0.25 | 1.83 | 1.88 | 1.98 | 0.10 | 1.31; 1.36; 1.46 | Slower machines: 1.0 to 1.5 CPUs |
| Connecting 60,000 clients, in 9 | 1.3 | 2.5 | 3.6 | 4.7 | 1.1 | 2.3; 3.2; 3.7 | Slower machines: the last two lost 1.5 CPUs |
| Steady state 8: all records of one second; median second | 0.02 | 1.2 | 28 | 32 | 4 | 0.54; 1.49; 1.95. Control: 1.3; 6.3; 12 | Slower machines, and the busiest partition |
| Steady state 9 | 0.02 | 0.23 | 21 | 28 | 7 | 0.15; 0.55; 0.95 | Slower machines: a generator lost 1.8 CPUs, and a broker 2.0 while another of its replica group was demoted |
| Failover: 97 silent partitions, also ones that it followed, deliver | 1.0 | 3.35 | 6.88 | 6.89 | 0.01 | 3.36; 3.37; 3.38 | A fault: the request timeout, and twice that for a generator that lost 1.9 CPUs |
| Rebuild: 234 replicas; the load ended after 71 s | 10 | 36 | 69 | 78 | 9 | 21; 52; 57 | Waiting for others: replicas join at a nearly constant rate |
| Replay: 30 generators; 499 of 500 jobs finished a pass | 54.5 | 55.7 | 57.0 | 68.3 | 11.3 | 55.7; 56.7; 57.1 | Slower machines: the last two lost 2.0 and 2.3 CPUs |

Percentages of the CPUs' time, without the busiest tenth of the machines:

| Phase and machines | Computing | Sending | Waiting for the disk | Withheld by the host | Idle | Before |
|---|---|---|---|---|---|---|
| Cluster start, brokers, which wait for the controllers | 17 | 1 | 0 | 6 | 73 | 22; 1; 1; 3; 71 |
| Topic creation, brokers, which wait 1.6 s for the controller | 12 | 2 | 0 | 5 | 79 | 12; 2; 0; 3; 83 |
| Control, brokers | 41 | 17 | 3 | 10 | 25 | 38; 17; 3; 6; 29 |
| 8, brokers | 44 | 18 | 2 | 9 | 21 | The same |
| 9, brokers | 41 | 17 | 3 | 7 | 25 | 38; 17; 3; 6; 27 |
| 8, generators | 24 | 12 | 0 | 15 | 46 | 21; 12; 0; 9; 56 |
| 8, stores; in the control they computed for 9 | 21 | 8 | 0 | 14 | 53 | 10; 5; 0; 7; 76 |
| 8, the three controllers | 41 | 12 | 3 | 13 | 26 | 29; 13; 3; 4; 47 |
| Failover, brokers | 43 | 20 | 2 | 8 | 21 | 40; 18; 2; 6; 26 |
| Rebuild, the replacement | 46 | 12 | 1 | 7 | 29 | 50; 11; 2; 1; 29 |
| Replay, brokers | 43 | 20 | 2 | 8 | 21 | 39; 18; 2; 8; 26 |

In 8 the shards ran for 0.55 CPUs and waited 0.89 in the run queue; in the control 0.54 and 0.73. Replica groups in which a machine lost over one CPU had 27% of the Produce requests, and 89% of those above 500 ms.
JFR samples of six brokers: shards 34%, segment writes 32%, the tail 10%, the store's client 7%, WAL 5%. zstd still has 49%.

## Controller and store

| | Before | Control | 8 | 9 |
|---|---|---|---|---|
| Active controller, CPUs | 0.63 | 0.89 | 0.82; in 5, with warm code, 0.52 | 0.71 |
| Its largest heap, MB | 271 | 329 | 193 | 679 |
| Metadata log: entries/s; kB/s | 164; 529 | | 95; 46 | 101; 327 |
| Offset and tail stream reports in it, kB/s | 478 | | 5 | 284 |
| Sent by the controllers' machine, MB/s | 26 | 23 | 3.5 | 6.7 |
| Tail PUTs/s; MB/s; median size, kB | 715; 385; 482 | 538; 377; 512 | 1,783; 969; 407 | 47; 367; 8,056 |
| Repeated, MB/s; hedges/s | | | 571; 5 | 4; 0 |
| Tail PUT at the router, p50 / p99 in ms | 41 / 94 | 42 / 227 | 43 / 477 | 124 / 530 |
| Segment PUTs: MB/s; p50 / p99 in ms | 341; 90 / 328 | 352; 87 / 598 | 339; 103 / 1,977 | 296; 87 / 535 |
| Broker scrapes with a tail limit | | | 5 of 585 | 4 of 540 |

Segments are now 80% of the log. Without remote acknowledgements the reports remain in it. In 8 the brokers also replaced 29 connections to the store a second.

## Bugs and wrong guesses

- **A stalled store server silenced producers for 100 s** (run 3). One of twelve servers had a median of over 1 s for 20 s. 26 brokers took that for a lack of bandwidth and lowered their limits to as little as 2.5 MB/s.
  They gave gateways throttle times computed at that rate. One broker's limit ended after 20 s, but its four gateways sent nothing for about 90 s more, and acknowledgements were 114 s old.
  Limits were in force in 229 of 585 scrapes, and in 50 and 76 in runs 1 and 5. ab999d1e [bounds the pauses](upload-scheduler.md); no server stalled as badly afterwards, so **the fix is not confirmed at this size**.
- **[Objects that no acknowledgement waits for were hedged early](bugs/unawaited-objects-hedged-early.md)**: 23 to 32 of about 46 a second in runs 2, 4 and 6, which are therefore too slow. Run 9 had none.
- **`status` was right not to say healthy** in the two outputs that were read (runs 1 and 8): each had a demoted broker. It named the lack of CPU time on 29 brokers, withheld CPUs, and the limited producers.
  But it advised `batch.size=262144` to producers whose batches already had up to 816 KiB, which has since been changed. No run was calm enough to show whether it reports a healthy cluster as unhealthy.
- **Wrong guess: a leak in the active controller.** Its heap rose to 1,462 MB in run 6. After full collections in the later cluster it held 65 and 63 MB, although it had reached 679.
- No ERROR line was logged by either version of 0.3.0. There were 14 demotions, and about 6,500 ISR shrinks including the fault's; the earlier cluster had 4 and 468. The control's minute had 486 shrinks, and that of run 8 had 469.

## What stands in the way

1. **Repetitions grow when CPU time is short.** Machines that lack it make the PUTs' durations vary, so the tail sends 2.5 times its bytes, which takes more CPU time on brokers and stores. Only bandwidth limits them.
   Against the control, a broker computes for 3 points more and sends for 2 more. Whether they gain more than they cost here was **not measured**; a run without them is the next experiment.
2. **A consumer no longer waits for the bucket, but its producer does.** At 300 ms per acknowledgement, five batches of 1 MiB allow 17 MB/s, which is what the busiest partition is offered.
3. **Withheld CPU time** sets p99, even the relay's. The target needs another run on dedicated CPUs.

Not measured: alternating repetitions on ab999d1e, a lagging consumer, a store with injected faults, TLS, and any run longer than three minutes.
