# The 50 ms target under rebuilds, bursts and other traffic

`scripts/benchmark compare` on a quiet machine with 32 CPUs, with compressed segments, the tail uploader and the [warm-up](warm-up.md), shortly before aae97100. **One run each**, with 35 to 50 s of warm-up instead of 60.
The generator's `schedule-p99` was at most 3 ms. The figures of 0.1.0 are from earlier runs of similar workloads, so the columns are not an alternating comparison.

| Workload | p99 per 10 s, ms | 0.1.0 | Target |
|---|---|---|---|
| many-clients, without replay; killed and erased in the second interval | 22, 319, 20, 30; gap 623 ms | 0.8 to 1.7 s; gap 2.0 s | Held in this run |
| replay-rebuild; killed in the first interval | 385, 138, 53, 46, 114, 48; 437 MB/s; rebuilt in 17 s | 90 to 158 | **Missed**, and so is 450 MB/s |
| burst; the second interval has no burst | 1,221, 14, 155 | 72 to 149 | **Missed** |
| burst across a rolling restart | 354 to 3,785; gap 1,059 ms; **void** | 2.0 s | **Missed** |
| small-fleet at 35,000 records/s | 537, 47; p50 6 ms | 0.6 to 4.5 s | **Missed** |
| compressed | 101, 136 | 650 to 750 | **Missed** |

Not measured then: [many-clients beside 500 jobs](#many-clients-beside-500-jobs), 12 brokers again ([117 to 120 ms before](full-scale.md#three-and-twelve-brokers-with-demotion-and-replica-groups)), [45 brokers](full-scale.md#45-brokers), and the failover gaps at the new highest rates.
On six separate machines, many-clients had 39 to 60 ms outside the failover's interval, and gaps of 792 ms before the warm-up existed and 849 ms with it.

## The void run

The rolling restart failed verification, and the measuring script discarded the message. Of eight further runs on a shared machine, seven were verified. The eighth, with the same options on a nearly quiet machine, was void because
23 records in five partitions were acknowledged with offset -1. That is the documented answer to a [retry that later batches have overtaken](producer-state.md), which five requests in flight allow at a change of leader.
The consumers' checks of checksums, offset continuity and each key's sequence found nothing, so no loss or duplicate was seen. But the verifier stops at a partition's first difference, so the other acknowledged offsets of those five partitions
were not compared, and the first run's cause is only inferred.

So a planned restart under bursts can give a producer no offset, and it then voids the benchmark. Neither the broker nor the verifier was changed.

## Profiles, floors and designs of the misses

Later runs used virtual machines with 8 CPUs: three brokers on 2 CPUs each of one machine, one controller and MinIO on another, and up to three generators, one for each leader, on their own.
"Before" is 6d5ee56c, and "after" adds c6c2979b, a346e2ef and 6f9c43b4. Runs were verified unless stated. **The hosts withheld up to 3 of a machine's 8 CPUs, and that decided most latencies.** So counts and CPU times
are evidence, and no target was shown to hold.

| Change | Its own gain | |
|---|---|---|
| Prefault the heap | A third of the time in collection pauses | Kept, 6f9c43b4 |
| No pacing for a frequent writer with one request in flight | A lower small-fleet p99 on three of three machines | Kept, a346e2ef |
| One GET for a small object | 54% fewer GETs for the lagging consumer | Kept, c6c2979b |
| Validation on the connection loop | 2 to 11 points of the shard's utilization; nothing in p99 | 6e8ccc24, removed in 0169391d |
| A larger young generation | Fewer but longer pauses | 2617a43e, removed in 5d510cfa |
| Larger refills of the read-ahead | 17 and 26% fewer GETs; nothing in p99 | a5a3a5e8, removed in 5c9f580e |

### burst

Alternating runs of 44 s after 36 s of warm-up, without added store latency:

| | p99 of each run, ms | CPUs withheld from the brokers' machine | Cores of the busiest broker | Collection pauses of three brokers in 50 s, ms |
|---|---|---|---|---|
| 0.1.0 | 1,212, 1,647, 1,040 | 0.8, 1.2, 1.2 | 0.67 to 0.69 | 87, 75, 134 |
| Before | 2,179, 371, 1,974 | 0.8, 0.4, 1.3 | 0.87 to 0.88 | 306, 205, 242 |
| After | 766, 2,802, 864 | 0.7, 1.7, 1.1 | 0.85 to 0.91 | 78, 106, 56 |
| After, with `shard.count=2` | 1,343 | 1.2 | 1.09 | 85 |

0.1.0 misses this workload by as much, so its 72 to 149 ms probably came from different traffic. These runs cannot exclude a smaller regression. Blocks and tail objects add 0.2 cores of background work and nothing to the shard's time.
The time in pauses had grown 2.5-fold, which [prefaulting](#the-first-touch-of-the-heap) reverses.

**Wrong guess: that the shard thread is the limit.** In the bursts it ran for 35 to 51% of the time. The producers' own metrics show a backlog in only three of the 24, with five requests in flight and nearly idle threads.
The worst sends 2,000-byte records with zstd, and owns the third key: 4,300 records/s in a burst, or 2.9% of all. Its requests held about 8 records, or 16 KiB *before* compression, presumably because its small batches keep
the client's estimate of the compression ratio near 1. A request has one batch per partition, so it needs about 550 requests/s: **a round trip of 9 ms at the client**. Anything slower accumulates for 3 s, and sets the p99.

The floor is the 14 ms between bursts. Inside the broker, a burst's mean round trip was 2.1 to 2.9 ms while the host withheld less than half a CPU, and up to 14 ms otherwise; the tunneled network adds the rest.
What exceeded the 9 ms in the quiet run above is not established. The shard's profile, with each broker on its own machine: client requests 23% (validation 13%), follower appends and blocks 15%, responses 10%, replication frames 9%, epoll 8%, fetches 5%.

Variants alternated in one cluster, three bursts each. The figures are the busiest broker's; one generator's result was lost, so this run is only partly verified.

| Design | The shard runs, and waits for a CPU, % | Round trip in each burst, ms |
|---|---|---|
| None | 48, 16 | 2.0, 3.4, 4.8 |
| Writers of compressed batches on the connection loop | 37, 22 | 3.7, 2.9, 7.5 |
| The same, with a 0.5 ms time slice for that loop | 38, 24 | 4.5, 4.2, 5.2 |
| All writers there, with that slice | 37, 27 | 7.3, 3.0, 5.4 |
| No pacing | 53, 23 | 4.4, 4.2, 4.5 |

With each broker on its own machine, all writers on the connection loop gave a p99 of 1,606, 1,188 and 1,008 ms against 1,507, 1,876 and 1,352, and three times the pacing intervals 2,056, 1,212 and 3,195.
Neither a second thread nor a second shard shortens the round trip, so both were rejected. The earlier [reserve of the tail cache](bursts-and-overload.md#a-nearly-full-tail-cache) stays. The rolling restart was not run again.

### The first touch of the heap

Long collections had 30 to 50 ms of system time, and the shard's page faults were in plain allocations. G1 resizes the young generation for minutes after a start, most in a burst, and so reaches
untouched regions; a huge page takes about 6 ms on these machines. The brokers of one cluster ran with different options. Each cell has the count, the sum and the maximum of one broker's pauses in 55 s, in ms.

| Load, records/s | Defaults | `-Xmn256m`, `MaxTenuringThreshold=2` | `AlwaysPreTouch` |
|---|---|---|---|
| gateway, 35,000 | 6, 72, 21 | 6, 67, 14 | 2, 17, 8 |
| fleet, 20,000 | 2, 29, 16 | 6, 70, 21 | 2, 22, 12 |
| small-fleet, 18,000 | 13, 228, 27 | 7, 137, 24 | 4, 55, 18 |
| burst, 9,000 | 3, 49, 22 | 4, 53, 18 | 2, 10, 5 |

`NewSize=512m` first looked as good: in nine small-fleet runs the sum was 58 to 135 ms against 87 to 347. But on gateway it was 98 to 116 against 65 to 103 on another machine, in pauses of up to 49 ms that copied the objects from the start again.

`AlwaysPreTouch` would delay every start by seconds, and take 1.5 GiB in an idle local cluster. So a background thread prefaults the heap once, when a shard first has 6,000 batches/s. That took about 20 s for three brokers on one machine, and
the whole heap is resident from then on. Its result is in the burst table. Its effect on latency during those 20 s was not isolated, and the tail cache is still touched by the shard.

### compressed

In the quiet run the shards averaged 0.77 of a core each, so they saturate at the peak of 1.75 times the mean rate; at the trough p99 is 14 ms, which is the floor. The generator took 14.9 cores. The cost is per batch, and most batches hold a few records.
The shard's profile: follower appends 16% (producer state 8%), epoll 12%, leader appends 11%, replication frames 9%, fetches 6%, responses 5%, validation 4.5%, tiering 2.6%.

Variants alternated in one cluster with a pre-touched heap, three periods each. Here the shards did not saturate, and the hosts of the generators withheld up to 3.7 CPUs.

| Design | The three shards at the peak, % | Round trip at each peak, ms | p99 of each period, ms |
|---|---|---|---|
| None | 47, 43, 48 | 3.2, 8.0, 4.6 | 145, 138, 241 |
| Writers of compressed batches on the connection loop | 40, 41, 42 | 3.6, 2.9, 2.7 | 135, 145, 237 |
| Three times the pacing intervals, and 10 ms between fetch responses | 39, 35, 40 | 13.6, 6.2, 4.9 | 188, 397, 94 |

The second row had the least disturbed brokers. It may gain where the shard does saturate, which needs a quiet machine to show. [Pooled zstd contexts](bursts-and-overload.md#burst-and-compressed) stay.
A follower that updates producer state later was not built: the same thread would do the same look-ups.

### small-fleet

The busiest connection has 1% of the records and one request in flight, so the floor is a round trip under 100 / rate seconds, or 2.9 ms. In the quiet run its backlog from the cold JVM fell by 13 s within 16 s, with the brokers at 3.76 of 6 cores.
Pacing takes up to 1 ms of that round trip before the leader's frame, and up to 1 ms before each sync.

Frequent writers [stay on the shard](request-path.md). In addition, a connection now skips the pacing if it sends single batches at over 125 requests/s, and has not pipelined any of its last 128 requests.
The generator shared the brokers' machine, because the round trip between machines exceeds the floor. On its 2 CPUs it could not send 35,000 records/s, so the load was 18,000 with a skew of 0.63, which gives the busiest connection about the same rate.
p99 in ms of 50 s after 60 s of warm-up, in rotating order:

| Design | Machine 1 | Machine 2 | Machine 3 | Cores of one broker |
|---|---|---|---|---|
| Paced | 41 | 21,627 | 24,248 | 0.95, 0.94, 1.03 |
| The leader skips its intervals | 49 | 11,469 | 19,268 | 0.94, 0.98, 1.09 |
| **The followers too, after a `SYNC` message** | 16 | 627 | 42 | 0.90, 1.00, 1.03 |

The last row's runs were also less disturbed than the first's. Two more pairs, after 70 s of warm-up and with the disturbance once on each side, had 12,059 and 20,578 ms before, and 373 and 340 ms after.
The generator's `schedule-p99` was 5 to 157 ms in all these runs. So the standing backlog is gone, and 50 ms held in two of five runs.

One broker's cores before and after, at fixed rates: fleet at 20,000 records/s, 0.94 and 1.00 against 1.02 and 0.99. With the larger young generation instead of prefaulting, incompressible bulk at 100 MB/s had 0.60 and 0.63 against 0.61 and 0.61,
and gateway at 30,000, on different machines, 0.78 against 0.73. The highest rates were not compared here.

### replay-rebuild

In the quiet run the three brokers used 4.43 of 6 cores: shards 1.01, downloads 0.58, the optimizing compiler 0.48, the tiering loop 0.18 and cold threads 0.14. Until leadership returns, the two survivors carry most of
that on 4 cores. The store and the controllers' CPUs were nearly full too (the store took 2.43 of 3). The floor is the 20 to 26 ms of
[warm brokers without a fault](replay-rebuild.md). Beside 100 MB/s of replay, a survivor's samples after the kill were: compiler 936, shard 703, downloads 331. Earlier designs: the warm-up (kept); lower priorities and an earlier yield of
cold reads (no gain).

Larger first GETs for a moved job would save only about three GETs per job. So the design that was built refills a slow reader's read-ahead to twice its window. A run with 100 jobs overloaded these machines and did not finish.
With 48 jobs and 10,000 live records/s, alternately:

| | The survivors' GETs in 36 s | Their download threads, CPU-s | p99 per 10 s after the failover's, ms |
|---|---|---|---|
| To the window | 1,026; 1,089 | 3.0; 2.9 | 122, 127, 103; 69, 30, 164 |
| To twice the window | 757; 900 | 2.6; 2.9 | 67, 133, 40; 116, 35, 132 |

It was removed: the gain is small, and with 500 jobs the read-ahead could fill the whole cache. The restarted broker's compilers took 0.4 to 0.5 cores in these runs, more than its shard. The full workload was not run again.

### A consumer 30 s behind

The [earlier result](bursts-and-overload.md#a-consumer-30-s-behind) of 90 to 135 MB/s stands. The stock consumer spent 48% of its time in `poll` in `prepareFetchRequests`, which scans all 3,000 partitions for
every 500 records, and 25% waiting for the brokers. So an infinitely fast broker would gain about a third, and 500 MB/s needs other client settings. On the broker, the largest item after the compiler was GETs: the benchmark's retention of 60 s
closes segments early, and they leave the disk after 10 s. Threads and priority for local reads stay, without a gain of their own.

An object of at most 256 KiB is now read with one GET, instead of one for its footer and one or more for its chunks. Behind 30 ms of store latency, with the consumer on a busy generator's machine:

| Producers | GETs, without and with it | Download threads, CPU-s | MB/s |
|---|---|---|---|
| 8 | 6,422; 2,930 | | 49; 57 |
| 3, with `linger.ms=200` | 6,592; 2,899 | 7.8; 5.3 | unknown; 69 |

The run without a rate was stopped before it had saved its result, so it is unverified. A second, warm catch-up without the change reached 62 MB/s, so a gain in the rate is not established.

## many-clients beside 500 jobs

Commit b2a9327a. Six brokers each had 2 CPUs of their own virtual machine. Four generators had 25 producers, 125 jobs and a quarter of the partitions each, and the store was MinIO on four machines behind 30 ms.
The runs followed one another in one cluster: 70 s after 60 s of warm-up, with a broker killed, erased and started in the second interval. All were verified, and **all missed the targets** of 50 ms and, without readers, 1 s.

| The jobs read from | p99 per 10 s, ms | p99 in the second of the kill | Longest gap | Replay, of 500 MB/s |
|---|---|---|---|---|
| The brokers | 97, 206, 87, 190, 1,090, 110, 116 | 385 to 569 ms | 1.2 s | 397 |
| The brokers | 3,342, 459, 167, 211, 137, 86, 112 | 415 to 522 ms | 3.1 s | 402 |
| The brokers | 222, 1,057, 1,122, 406, 852, 522, 754 | 456 to 528 ms; 1,990 on one generator | 1.5 s | 431 |
| Three [readers](readers.md) | 251, 332, 243, 128, 108, 154, 150 | 522 to 651 ms | 0.65 s | 356 |

**The floor** is the relay's p99 of 108 ms at the live rate alone, right after the last run. The hosts withheld 0.2 to 1.2 of a broker's 4 CPUs, and 0.8 to 4.2 of a generator's 8.
Every p99 above a second belongs to a single generator, although all four use every broker; in the second and third runs it was the one that lost the most CPU time. The failover itself took about 0.5 s.

**The profile** of a survivor in the 30 s after the kill: shard 31%, optimizing compiler 18%, connection loop 10%, downloads 8%, segment writes 6%, tail uploads 5%, WAL 5%, cold reads 3%.
A surviving broker used 0.7 to 1.2 of its 2 CPUs. Its shard ran for a third of the time, and waited for a CPU for 20 to 38%.

Readers take the replay off the brokers, which then used 0.7 CPUs, with a mean Produce time of 14 to 16 ms against 14 to 32. The p99 stayed at the floor, so these machines cannot show a gain. Designs inside the broker were not run on this workload; those for
the same replay are under [replay-rebuild](#replay-rebuild).
