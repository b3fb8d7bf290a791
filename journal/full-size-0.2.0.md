# The main job at full size with the default settings of 0.2.0

An independent measurement (by a model) of commit 5d182ba3.

## Question

The main job has 45 brokers, 3,000 partitions with 3 replicas, 60,000 connections beside gateways, 1.5 GB/s with `acks=all`, live
consumers and uploads; then 500 replay jobs while a broker is destroyed and rebuilt. It had never run with `remote.ack.enable=true`,
the default of 0.2.0. **Does it carry the load, what limits it, and where does the time go?**

One machine cannot answer: three brokers at this rate per broker already take about 7 of its 32 cores, and the load on the controller and
on the store grows with the broker count.

## Answer

**Not with the documented producer settings; yes with `batch.size=1048576`.** With 262144 the three busiest partitions fell behind without bound.
With 1 MiB the cluster carried 1.5 GB/s at a median of 147 ms to the consumer, and of 177 ms during the replay and the rebuild. No run met 50 ms at p99, nor did the relay.

The limits, in order:

1. **The producer's window.** Five batches of 256 KiB per 147 ms request allow 8.9 MB/s per partition. Partitions that were offered 16.8, 10.5 and 7.8 MB/s got 6.3, 7.9 and 5.5,
   and their producers' full buffers delayed their other partitions. With 1 MiB the busiest partition starts to fall behind at 2 GB/s.
2. **One tail PUT at a time per broker** sets the median. A write waits for the running PUT and then for its own.
3. **CPU time that the hosts withhold** sets p99. In run C, replica groups in which a machine lost over one CPU had 23% of the Produce requests, and 95% of those above 500 ms.
4. **Broker CPU**, half of it zstd, does not yet limit the rate: a quarter of the CPUs was idle at 2.5 GB/s, although the median was then 408 ms. The controller, the store and the disks were far from theirs.

## Set-up

Commit 5d182ba3, unchanged, with default node settings; one cluster for 23 minutes, and **one run of each kind**. All 89 virtual machines have 4 CPUs on shared hosts, and none was replaced for being slow:
45 brokers in three racks, a spare, 30 generators, 12 stores, and one for the three controllers. Their network is a tunnel that uses those CPUs, with a round trip of 3 ms.

The store is 12 independent MinIO servers on tmpfs. A router on each client machine hashes the key, adds 30 ms and times the request; it injects no faults.
Gateways have 5 requests in flight and `linger.ms=25`. Segments close at 32 MiB or within 90 s, 15 times as often as in production, and are kept for 120 s.
With a rehearsal on seven machines, this took 143 core-hours.

The scripts of the runs are not part of the project. Their method:

- The load is that of the project's [verifying generator](../docs/benchmarks.md), raised in steps to the full rate. A run with any violation is void.
- The runs followed each other on one topic, in the order A to E. A and B have `batch.size=262144`; C, D and E have `batch.size=1048576` and 1 GiB of `buffer.memory`.
- In D, the replay starts after 50 s. A broker's machine is destroyed after 80 s, and the spare takes its id 10 s later.
- The **relay** sends the same bytes, uncompressed, over the same hops without a log. It ran before and after the others, and gives the floor of these machines.
- Each machine recorded `/proc` and a round trip every second, and the nodes' metrics every 5 s. The router logged each store request.
- Machines differ by up to a factor of two and change within minutes, so only runs of one cluster are comparable.

## Single requests

All 1,214 million sent records were verified; no run is void. Latencies are p50 / p99 in ms: acknowledgements from a gateway's `send`, deliveries from the time at which a record was due.
A record that was never sent counts with the time that it waited.

| Run | Seconds | MB/s | Acknowledgement | Consumer |
|---|---|---|---|---|
| Limit: 12.5 ms of mean linger, the relay's 7.5 ms of hops, and a PUT of 33 ms | | | 53 | 53 |
| Relay, before; after | 20; 20 | 1,512 | | 10 / 270; 9 / 5,898 |
| **A** defaults, batches of 256 KiB | 100 | **1,434**; 7.0 million records never sent | 153 / 21,758 | 165 / 66,322 |
| A at half the rate | 20 | 755 | 114 / 3,162 | 116 / 3,080 |
| **B** as A, `remote.ack.enable=false` | 78 | 1,500 | 39 / 569 | 42 / 578 |
| **C** defaults, batches of 1 MiB | 98 | 1,502 | 141 / 1,262 | 147 / 1,409 |
| **D** as C, with replay, failover and rebuild; `request.timeout.ms=3000` | 145 | 1,502, and 1,101 of replay | 172 / 2,064 | 177 / 2,146 |
| **E** as C, at 2.0 GB/s | 30 | 1,980 | 239 / 2,343 | 246 / 3,031 |
| E at 2.5 GB/s; the three busiest partitions fall behind | 30 | 2,499; 126 records never sent | 406 / 8,913 | 408 / 13,173 |

| Where an acknowledgement's time goes in C | Mean, ms | Source |
|---|---|---|
| In the producer's queue | 30 | Client metric, median generator |
| Network and client | 19 | Its request latency, 134, less the broker's 115 |
| Replication and syncs | 17 | The median broker's Produce time in B; a sync takes 0.4 |
| Waiting for the running PUT | 31 | Calculated: half a cycle of 62 |
| Collecting the object | 18 | The router's time between PUTs; the encoder computes for 6 and waits 5 for a CPU |
| Its PUT | 44 | The router; 30 are added |

**A lagging consumer recovers.** The live consumer of the busiest partition stopped for 20 s. It was current 19 s later in C and 22 s later in B, and read that partition at typically 30 to 45 MB/s, after 3 slow seconds.

## Phases

Times are in seconds. The long tail runs from 90% to the last.

| Phase, and what finishes | Limit, and how it is counted | Half | 90% | Last | Long tail | Why the last were last |
|---|---|---|---|---|---|---|
| Cluster start: 45 brokers are ready | 5.8: the controllers' 23 CPU-seconds on 4 CPUs | 7.9 | 8.2 | 8.6 | 0.4 | Slower machines: they lost 0.7 to 1.3 CPUs, the median 0.06 |
| Topic creation: 45 leaders answer | 0.24: a broker's 0.95 CPU-seconds on 4 CPUs | 1.31 | 1.36 | 1.46 | 0.10 | Slower machines: the last three lost 0.6 to 1.7 CPUs |
| Connecting 60,000 clients: 30 generators | 1.3: the generator's pacing | 2.3 | 3.2 | 3.7 | 0.5 | Waiting for others: three of the last four, for a broker that lost 2.4 CPUs |
| Steady state A: 30 generators have all records of one second; median second | 0.05, as above | 0.64 | 17 | 52 | 35 | More work: the busiest partitions |
| Steady state B | 0.02: the same without the PUT | 0.15 | 0.55 | 0.95 | 0.40 | Slower machines |
| Steady state C | 0.05 | 0.54 | 1.49 | 1.95 | 0.47 | Slower machines |
| Failover: the destroyed broker's 67 partitions deliver | 1.0: the failure detector's timeout; fenced after 1.03 | 3.36 | 3.37 | 3.38 | 0.01 | A fault: all end just after the clients' 3 s request timeout |
| Rebuild: 234 replicas are in sync, from the replacement's start | 10: its start of 3.8, and 2.05 GB, compressed to 0.6, at the relay's 104 MB/s | 21 | 52 | 57 | 5 | Waiting for others: replicas join at a constant rate |
| Replay: 30 generators' 500 jobs have read 60 GB | 54.5: 120 MB per job at its throttle of 2.2 MB/s | 55.7 | 56.7 | 57.1 | 0.4 | A fault: the last job read from the destroyed broker |

The rebuild copied 39 MB/s, about the minimum of `CatchUpPacer` on eight streams. That cause is inferred, since the pacer has no metric.

The next table has percentages of the CPUs' time, without the busiest tenth of the machines, and for a phase that ends, up to its 90%. Sending is the tunnel, soft interrupts and the router.
The remainder is other kernel work.

| Phase and machines | Computing | Sending | Waiting for the disk | Withheld by the host | Idle | Idle, waiting for |
|---|---|---|---|---|---|---|
| Cluster start, brokers | 22 | 1 | 1 | 3 | 71 | The controllers, active after 6.6 s; their machine computes for 85% |
| Topic creation, brokers | 12 | 2 | 0 | 3 | 83 | The controller, which responds after 1.07 s |
| Connecting, brokers | 19 | 6 | 0 | 7 | 66 | Clients, which load 145 kB of metadata each, or 8.7 GB |
| Connecting, generators | 30 | 6 | 0 | 4 | 55 | Their pacing |
| Steady state A; B; C, brokers | 38; 38; 38 | 17; 17; 17 | 3; 3; 3 | 6; 6; 6 | 30; 27; 29 | Records. In C a PUT is in flight 70% of the time, and the disk is busy for 33% |
| C, generators | 21 | 12 | 0 | 9 | 56 | Their schedule |
| C, stores | 10 | 5 | 0 | 7 | 76 | Requests |
| C, the three controllers | 29 | 13 | 3 | 4 | 47 | Requests |
| Failover, brokers | 40 | 18 | 2 | 6 | 26 | The clients' timeout |
| Rebuild, the replacement, until its end | 50 | 11 | 2 | 1 | 29 | The leaders; it receives 32 MB/s |
| Replay, brokers | 39 | 18 | 2 | 8 | 26 | The jobs' throttle |

JFR samples of six brokers in C: shards 40%, segment writes 26%, WAL 13%, tail encoder 7%, metadata client 5%. zstd has 49%. Despite the idle CPUs, the shards waited longer in the run queue than they ran: 0.70 against 0.58 CPUs.

## Controller and store

| | B | C |
|---|---|---|
| Active controller: CPUs; largest heap, MB | 0.61; 281 | 0.63; 271 |
| Metadata log: entries/s; kB/s | 139; 518 | 164; 529 |
| Offset reports: records/s; partitions/s; kB/s | 1.9; 5,576; 341 | 1.9; 5,663; 346 |
| Tail stream reports: records/s; partitions/s; kB/s | 43; 2,787; 123 | 44; 2,961; 132 |
| Sent by the controllers' machine, MB/s | 25 | 26 |
| Tail PUTs/s; MB/s; median size, kB | 45; 372; 8,078 | 715; 385; 482 |
| Tail PUT, p50 / p99 in ms | 151 / 494 | 41 / 94 |
| Segment PUTs/s; MB/s; p50 / p99 in ms | 75; 341; 91 / 369 | 74; 341; 90 / 328 |

The two reports are 90% of the log, whatever the setting. The controller merges the brokers' offset reports into two records a second. Every broker gets the whole log, so the bytes sent grow with brokers times partitions.

## Surprises

| Event, over all runs | Count | Detail |
|---|---|---|
| ERROR lines; resignations; fencings without a fault | 0; 0; 0 | |
| WARN: demotion without a fault | 4 | Two for pauses and two for a slow network; each machine was losing 1.9 to 2.6 CPUs |
| ISR shrinks without a fault | 334 partitions in 7 episodes | Each follower's machine was losing about 1 to 3 CPUs. No ISR fell below 2. The fault caused another 134 |
| WARN: a store call failed | 19 lines, 21 calls | 20 were hedged tail PUTs whose connection the store reset. Another 179 of 490,854 tail PUTs were duplicates |
| WARN: Raft term mismatch | 1 | In the first election |
| Leaderships moved for load | 45 | |
| One slow store server slowed the whole cluster | 1 | In D it lost 2.3 CPUs for 9 s. Tail PUTs fell from 713 to 478 a second, and the median latency rose from 157 to 393 ms |
| The scrubber read 257 MB/s in B | | It read 8 MB/s in C and nothing in A, so B is slightly disadvantaged |

## What the product's metrics could not give

- The latency of PUTs, and the number of hedged ones. There are only counts of calls and bytes.
- The division of the Produce time among replication, waiting for a PUT and the PUT. Its histogram has no bucket between 100 and 250 ms.
- The metadata log's bytes and record types, which were decoded from the Raft files. `controller_metadata_index` rises twice as fast as entries are appended.
- The rate, the remaining bytes and the pacing of a rebuild.
- That a partition's producer is falling behind: the brokers' metrics in A resemble those in C. Also the lag of a consumer without a group.
- Steal and run queue time, which explain p99.

Not measured: D with batches of 256 KiB or with the default request timeout of 30 s, a store with faults, TLS, and any run longer than four minutes. The destroyed broker's own counters for D were lost with it.
