# Measurements of 0.1.0

All runs behind the figures that 0.1.0 published, the disturbed ones too.

[Benchmarks](../docs/benchmarks.md) defines the workloads, the method and Kafka's settings. Tierlog runs with its defaults and syncs every
acknowledgement on all in-sync replicas; Kafka 4.4.0 does not sync. Every record of every run was verified, unless a section says
otherwise. [Consumer groups](../docs/consumer-groups.md#speed) have their own figures.

## Hardware

Unless a section says otherwise: one virtual machine with 32 AMD EPYC CPUs, 125 GiB of memory and one ext4 disk, which ran
nothing else; its host had other tenants. Three brokers have 2 CPUs and 4 GiB each, and share the disk. The network is loopback.
The figures under Four CPUs per broker, Other loads, Failover, Catalog, Store outage, Full scale and Idle brokers, and those for TLS and for
replay on tmpfs, come from commits before the final restructuring of 0.1.0; the ten minutes at full scale also predate the connection loops.
A run is **disturbed** if the host withheld over 70 CPU-seconds from the virtual machine.

## Ingest

Highest records/s of version 0.1.0 in three alternating runs, with the method's 30 s windows. The 60 s of warm-up ran at the lower rate of the
latency table below. A search had at most three steps; "at least" means that none of them failed.

| Workload | Run | CPU-seconds withheld | Kafka | Tierlog | Ratio |
|---|---|---|---|---|---|
| fleet | 1 | 560, disturbed | 9,000 (12,800 failed) | 70,200 (85,000 failed) | 7.8x |
| | 2 | 17 | 12,800 (15,500 failed) | at least 77,300 | 6.0x |
| | 3 | 5 | at least 17,000 | at least 85,000 | 5.0x |
| gateway | 1 | 125, disturbed | 25,000 (35,300 failed) | 113,000 (124,300 failed) | 4.5x |
| | 2 | 384, disturbed | none (24,100 failed) | 25,000 (102,700 failed, and nothing between was tried) | |
| | 3 | 70, disturbed | 21,900 (24,100 failed) | at least 102,700 | 4.7x |

**Kafka stayed below its reference figures in these runs, which inflates the ratios.** The references are 18,000 records/s for fleet and about
60,000 for gateway, with 15 s windows on a quiet machine.

- **Fleet, target 5x:** the medians give 6.0x, and the run in which Kafka came near its reference 5.0x. Against the reference, Tierlog's median is 4.3x.
- **Gateway, target 3x: not established.** Against the reference, Tierlog's two better runs are 1.7x and 1.9x. Kafka's p99 stays near 50 ms over a wide
  range of rates, so a little noise halves its result. Tierlog is limited by the [shared disk](#four-cpus-per-broker), and uses under 3 of its 6 CPUs.

| 15 s at half of Kafka's usual rate; the target is at most Kafka's | Kafka | Tierlog |
|---|---|---|
| fleet at 9,000/s, p99 in ms | 17.5 (13.8 to 23.6) | 7.1 (6.8 to 8.6) |
| The same, p99.9 | 29.2 (21.0 to 57.3) | 10.3 (9.8 to 13.8) |
| gateway at 25,000/s, p99 in ms | 53.0 (27.6 to 53.5) | 12.0 (11.6 to 13.0) |
| The same, p99.9 | 78.3 (38.9 to 84.0) | 16.0 (13.9 to 16.5) |

![p99 latency against rate for Kafka and Tierlog, one line per run](latency.svg)

| At the highest rate | Broker CPU-s/GB, Kafka | Tierlog | Stored per ingested byte, Kafka | Tierlog | p99.9 in ms, Kafka | Tierlog |
|---|---|---|---|---|---|---|
| fleet, runs 2 and 3 | 412 and 317 | 60 and 56 | 1.09 to 1.10 | 0.27 | 40 and 338 | 41 and 53 |
| gateway, runs 1 and 3 | 209 and 238 | 26 | 1.07 to 1.31 | 0.27 | 39 and 75 | 30 and 827 |

Uploads in flight inflate the stored bytes of short steps. Tierlog's controllers add 2.6 to 3.6 CPU-s/GB. A Tierlog broker's resident
size was 1.7 GB, and a Kafka broker's 4.6 GB.

```
scripts/benchmark compare --workload fleet --warm-up-seconds 45 --rates 9000 --rates-seconds 15 --search \
    --system-rate kafka=17000 --system-rate tierlog=85000 --repeats 3 --plot latency.svg
```

### Bulk, one partition and dense

Three undisturbed runs each; the bulk runs alternate between the systems.

| Workload | Warm-up, measurement | Kafka | Tierlog | Target |
|---|---|---|---|---|
| bulk, MB/s | 20 s, 15 s | 318, 201, 374 | 229, 174, 260 | 2x; **missed** with 0.7x |
| one partition at 200 MB/s, p99 in ms | 27 s at 60 MB/s and 5 s, 15 s | | 414, 17, 102 | 200 MB/s with uploads keeping up; met |
| dense at 79,100 records/s, p99 in ms | 40 s, three windows of 10 s | | 22, 21, 155; 319, 528, 4,489; 15, 44, 53 | 70% of the best gateway run; passes in 2 of 3 |

- Bulk is limited by the disk that the three brokers share: Tierlog's brokers use 1.9 to 3.1 of their 6 CPUs (10 to 12 CPU-s/GB), and Kafka's 5.0 to 5.6
  (15 to 25 CPU-s/GB). The [journal](disk-bandwidth.md) has the roofline and the designs.
- At the end of bulk, 0.2 to 1.5 GB of Kafka's closed segments awaited upload, and at most 0.2 GB of Tierlog's. Kafka's backlog grew in its first run,
  which the method does not count; without that run, the ratio is 0.8x.
- One partition uploaded 191 to 194 MB/s of records, and ended with a backlog under 100 MB.

### Short windows

These runs used a commit shortly before 0.1.0 and windows of 5 to 8 s, and omit disturbed runs except Tierlog's best of fleet. Short windows favor Tierlog, because the disk
[slows down](disk-bandwidth.md) after 15 to 20 GB of writes.

| Workload | Runs | Kafka | Tierlog | Target |
|---|---|---|---|---|
| fleet, highest records/s | 3 | 18,000 (16,400 to 18,000) | 93,500 (93,500 to 102,900) | 5x; 5.2x |
| gateway, highest records/s | 1 and 2 | 41,300 | 135,000 in both | 3x; too few runs |
| fleet with TLS and SCRAM, records/s | 1 | | 65,000 passes, 78,000 fails | |

## Four CPUs per broker

**The target, 1.7 times the rate on 2 CPUs, is missed, because the brokers share one disk.** Highest records/s in three alternating
searches with `--broker-cores`, 10 s windows and 28 s of warm-up. They resolve only 15 to 32%.

| | 2 CPUs | 4 CPUs | Ratio of medians | 4 CPUs, files on tmpfs (one run) |
|---|---|---|---|---|
| gateway | 85,000 (disturbed), 113,000, 129,000 | 113,000, 113,000, 130,000 | 1.0x | 299,000 |
| fleet with `--skew 0` | 99,000, 99,000, at least 114,000 | 98,000, 113,000, 149,000 | 1.1x | 172,000 |

Three replicas write each small batch twice, and the disk sustains about 850 MB/s, which allows 140,000 records/s with any number of CPUs.
The [journal](request-path.md#four-cpus-per-broker) has the profile.

## Sustained load

These runs used a second virtual machine of the same size, which is slower: its highest fleet rate was 51,200 records/s (one search, 12 s windows).
**Tierlog holds 80% of that rate for 30 minutes. 80% of the first machine's rate is not shown.** One run each of
`compare --systems tierlog --workload fleet --rate RATE --duration-seconds 1815 --fault kill --fault-delay-seconds 1802`:

| | Target | 41,000 records/s | 75,000 records/s, an overload |
|---|---|---|---|
| 10 s intervals with p99 under 50 ms, before the kill | 99% | 180 of 180; the worst had 41 ms | 0 of 180 |
| p50 and p99 of the whole run | | 6 and 22 ms | 11 ms and 6 s |
| Resident size of a broker, at minutes 3 and 29 | flat | 1.6 and 1.7 GB | 1.7 and 1.8 GB |
| Upload backlog | flat | Did not grow | Did not grow |
| Stored per ingested byte | | 0.27 | 0.27 |
| SIGKILL of one broker | no loss | Every record verified; gap 0.7 s | Every record verified; gap 1.3 s |

At 75,000 records/s the brokers use 5 of their 6 CPUs, and the busiest connections fall behind; see the [journal](request-path.md#thirty-minutes).

## Other loads

One 8 s run each of `scripts/benchmark run --workload gateway`, on a shared machine. These are fixed rates, not the highest ones.

| Options | Records/s | p99 |
|---|---|---|
| None; the brokers had not warmed up | 50,000 | 58 ms |
| `--codec zstd`; the generator was 5 ms behind its schedule | 50,000 | 61 ms |
| `--codec lz4` | 50,000 | 28 ms |
| `--codec gzip` | 20,000 | 41 ms |
| `--record-bytes 100` | 400,000 | 35 ms |
| `--record-bytes 1000000` | 50 | 26 ms |
| `--consumer-sets 10` | 20,000 | 30 ms |

Gateway at 30,000 records/s, one run of each system, p99 in two 10 s windows. Both pairs were disturbed (95 and 541 CPU-seconds), which
costs Kafka more.

| Options | Kafka | Tierlog |
|---|---|---|
| `--incompressible` | 545 and 49 ms | 12 and 12 ms |
| `--consumer-sets 3` | 12.6 and 3.5 s | 17 and 13 ms |

`tierlog cluster start` took 6.4 s, `topic create` with 3,000 partitions 2.6 s. On the cluster and the busy machine of the next
section, `status` and `flush` took 1.2 to 1.6 s, `topic list` 1.5 to 1.9 s and `topic describe` 1.9 to 2.2 s (six runs each on 4 CPUs).

## Restart

**The target of 5 s from start to serving, with 2,000 replicas and 20 GB, was met in only 6 of 14 restarts.** The broker had two CPUs to itself,
while other programs saturated 13 of the machine's CPUs and shared the disk.

| SIGKILL at | Runs | Until the broker answers clients | Until it is in every ISR |
|---|---|---|---|
| 15,000 records/s | 14 | median 5.2 s (3.4 to 10.9) | 5 to 16 s |
| 60,000 records/s, just before a checkpoint; started after the load ended | 2 | 6.3 and 6.6 s | 11 and 13 s |
| 60,000 records/s, more than the cluster delivered | 1 | 6.2 s | 59 s |

The broker held 500 unreplicated partitions with 19.6 GB, and a replica of each of the 1,500 partitions that `scripts/benchmark run --workload dense`
wrote. It was started with `taskset -c CPUS bin/tierlog server` 1.5 s after the signal, and timed until its Metadata response listed itself.
Recovery took 1.0 to 7.8 s, and depends on the length of the WAL, not on the stored bytes; see the [journal](restart.md).

## Failover

The longest delivery gap in milliseconds, in three runs each of `compare --systems tierlog --fault term|kill|stop --warm-up-seconds 28
--duration-seconds 9 --fault-delay-seconds 2`. The two workloads ran at the same time, on separate CPUs. 100,000 records/s is about 90% of the
highest gateway rate; the method asks for 80%.

| Signal | Target | dense at 2,500/s | gateway at 100,000/s | Until every partition has a new leader |
|---|---|---|---|---|
| SIGTERM | 500 | 91, 126, 191 | 328, 438, 498 | at most 1,759; the broker hands them over in batches while it serves |
| SIGKILL | 1,000 | 468, 789, 816 | 277, 392, 435 | at most 249 |
| SIGSTOP | 2,500 | 1,632, 1,664, 1,739 | 1,581, 1,672, 1,853 | at most 1,197; the target is 1,500 |

No leader changed during 30 minutes of saturating load: the fleet workload at 55,000 records/s of 100 bytes, on brokers with one
CPU each, which they shared with other programs (`compare --systems tierlog --workload fleet --broker-cores 1 --record-bytes 100
--rate 55000 --duration-seconds 1800`).

## Replay

### During a rebuild

`--workload replay-rebuild` has 500 jobs at 1 MB/s on 8 GB of remote-only history and 20,000 live records/s, while a broker with 400 replicas is
killed, erased and started. One run each on the second virtual machine, of 90 s (Kafka: 60 s). In the runs on tmpfs, syncs cost almost nothing, and other
programs used half of the machine's CPUs.

| | Target | Tierlog, on the disk | Tierlog, on tmpfs | Kafka, on tmpfs |
|---|---|---|---|---|
| Live p99 per 10 s after the failover | under 50 ms | **Missed:** 117, 71, 103, 142, 49, 98, 33, 24 ms | **Missed:** 73, 81, 30, 23, 40, 22, 19, 25 ms | 25 to 55 s |
| Replay, MB/s | at least 333 | 488 | 495 | 82 |
| Slowest job, MB/s | none starves | 0.86 | 0.93 | 0 |
| Downloaded per delivered byte | at most 1.5 | 1.05 | 1.02 | 18 |
| From the start of the erased broker until all ISRs are complete | | 26 s | 15 s | 53 s |

Latency exceeds the target while the brokers compile new code paths on their two CPUs; see the [journal](replay-rebuild.md). With syncs, the rebuild
also shares the one disk with all live writes. Kafka's figures depend on the benchmark's own S3 plug-in, whose read-ahead for 500 jobs exceeds its cache.
`RebuildTest` checks that a rebuilt broker copies no uploaded segment and gives the same OffsetForLeaderEpoch answers.

### Look-ups

While 200 jobs jump to random timestamps on a store that takes 2 s per request, live p99 was 25, 26 and 18 ms per 10 s (one run of `--workload replay
--replay-jobs 200 --replay-look-ups --store-latency-ms 2000`).

Through a stock consumer on the second virtual machine, with other load: a timestamp look-up in local segments takes 2 ms (p99 6 ms, 200 calls), one call for
3,000 partitions 51 ms (442 ms the first time), and the metadata of 3,200 partitions 10 ms (p99 23 ms).

### Unthrottled jobs

`--workload replay --replay-jobs N` beside 10,000 live records/s, on the quiet machine and its disk. Medians and ranges of three alternating
runs of 12 s, after only 22 s of warm-up. One job reads 2.5 GB of history, and 32 jobs read 4 GB.

| | Kafka | Tierlog | Ratio | Target |
|---|---|---|---|---|
| 1 job, MB/s | 208 (197 to 219) | 504 (423 to 545) | 2.4x | 2x |
| Its live p99 in ms | 84 (62 to 106) | 15 (14 to 16) | | |
| 32 jobs, MB/s | 1,352 (1,295 to 1,364) | 1,536 (1,440 to 1,832) | 1.1x | 1x |
| Their live p99 in ms | 395 (350 to 408) | 39 (35 to 40) | | under 50 |

Kafka's brokers used 4.7 to 5.0 of their 6 CPUs with one job. With almost no live traffic, the reference figure for Kafka is 336 to 368 MB/s; against that, the ratio is 1.4x.

### Ingest beside replay

The target is 70% of the highest rates beside 111 MB/s of replay per broker. **It is met with no margin:** a run passes with two of three windows,
and most runs had a window above 50 ms. These are undisturbed runs with `--replay-jobs 333 --replay-job-rate 1`, after 40 s of warm-up.
The jobs got 333 MB/s in each, and the slowest 0.98 MB/s.

| Records/s | Runs that pass | Live p99 in ms per 10 s window, in each run | Broker CPUs, of 6 |
|---|---|---|---|
| fleet at 54,100, 70% of its median | 3 of 3 | 48, 30, 50; 23, 25, 51; 2,310, 47, 29 | 4.9 |
| gateway at 79,100, 70% of its best run | 2 of 3 | 18, 17, 77; 52, 22, 25; 22, 163, 309 | 3.4 |

Fleet's median is a lower bound, so 54,100 may be less than 70% of its true limit. Two disturbed runs failed, at 66,000 (fleet) and 90,000 (gateway).
The threads for cold reads and downloads take 0.7 CPUs in all; the [journal](replay-rebuild.md) has their designs and roofline.

## Catalog

`scripts/benchmark catalog` starts 45 brokers and 3 controllers from the metadata that 180 days of uploads leave in 3,000
partitions: 75 million segments of 256 MiB, or 20 PB, and one leader change per partition and day. **The entries are synthetic.**
All 6.3 GB of manifest pages are in the store, but segment objects exist only where they are read or expire. So the figures are
measured for the metadata path, and extrapolated for the 20 PB and the 180 days.

All 49 processes share 16 CPUs, while other programs use the machine's other 16. Their files are on tmpfs, and the store adds 30 ms
to each request. Each broker has one shard and 1 GiB. Verified live traffic closes 24 segments a second throughout.

| | Target | 75 million entries | 750,000 (`--segments`) |
|---|---|---|---|
| Controller heap after a full collection | under 2 GiB, which is its limit | 79 MB | 74 MB |
| Broker heap after a full collection | | 88 MB | 62 MB |
| Controller failover, from SIGKILL until a broker's request commits | under 2 s | 0.88 to 1.05 s | 0.73 to 1.03 s |
| Start of one controller, until it has caught up | under 10 s | 4.9 to 6.1 s | 5.3 to 6.8 s |
| Start of all three controllers, until a broker's request commits | under 10 s | 7.5 to 7.6 s | 7.0 to 8.2 s |
| Start of a broker, until its 200 replicas are in sync | independent of the count | 3.8 to 4.2 s | 4.0 to 5.4 s |
| Finding and reading a record 90 days back, by time or by offset | at most 4 GETs | 3 GETs and 0.4 MB in each of 20; 156 to 256 ms | 2 GETs |
| Retention, with 20 segments expiring per second | keeps up | Hidden within 0.5 s; deleted within 21 s | 0.5 s; 17 s |

Ranges are over three repetitions in one run. Retention was observed for 60 s, and for 30 s with the smaller catalog. Segments that
expired while the brokers were still starting were deleted up to 61 s late.

## Store outage

The fleet workload at 20,000 records/s with 1 MiB segments, so that all upload slots are in use, for 20 s from the start of an
outage in which the store resets every connection. Three alternating runs; other programs used the disk and 14 of the other CPUs.

| | p99 | p99.9 | Cores of the three brokers |
|---|---|---|---|
| No outage | 29, 29 and 22 ms | 69, 45 and 50 ms | 2.9 to 3.0 |
| Outage | 24, 59 and 24 ms | 49, 96 and 42 ms | 2.8 to 2.9 |

The cause of the 59 ms is unknown; that run used no more CPU time than the others.

```
scripts/benchmark compare --systems tierlog --workload fleet --rate 20000 --topic-config segment.bytes=1048576 \
    --warm-up-seconds 22 --duration-seconds 20 [--fault outage --fault-delay-seconds 0]
```

## Full scale

On separate virtual machines, 45 brokers hold 1.5 GB/s and rebuild a destroyed broker in under a minute during 500 replays.
**They miss the 50 ms latency target at that rate, and the scaling target.**

| Machines (AMD EPYC, shared hosts) | Count | CPUs | Notes |
|---|---|---|---|
| Brokers | 45, in three racks | 4 | Default settings, so replication is compressed |
| Controllers | 3 | 2 | |
| Store | 12 | 4 | One distributed MinIO. Each request waits 30 ms; 1% wait another second, 1% are throttled, 0.5% fail and 0.5% are reset |
| Generators | 45 | 4 | Each has one stock producer and one stock consumer for a quarter of the partitions of four leaders |

The machines' network is a tunnel in user space, with TCP CUBIC. It takes one of each broker's CPUs at 1.5 GB/s. Without Tierlog, a
broker's traffic (56 MB/s each way to eight peers) has a round trip of 3 ms at the median and 12 ms at p99; on the worst machine,
76 ms. Of 15 pairs of machines, 11 carried only 38 to 102 MB/s. Speeds differ by up to 2x between machines.

Gateways send 96% of the records uncompressed, with 60,000 keys and skew 0.7, so the busiest partition has 17 MB/s. The other 4% come
from 60,000 connections, each with its own producer id, which load the topic's metadata when they connect and every five minutes.
Segments have 32 MiB and stay local for 10 s. The live topic keeps 60 s, and 300 s in the replay and the 9,000-partition runs.
**Six hours of local data, 180 days and 20 PB were not held**; they are extrapolated from these rates and from the [catalog](#catalog).
Each figure is from one run, unless a range of runs is given.

| Ten minutes at 1.5 GB/s, 3,000 partitions | Target | Measured |
|---|---|---|
| Delivered | 1.5 GB/s | 1,500 MB/s; 900 million records, all verified |
| Live p99 | under 50 ms | **524 ms** (p50 51 ms). The generator with the busiest partition had 6.2 s, the others 99 to 770 ms |
| Uploads | keep up | 1,556 MB/s of batches, stored as 377 MB/s; 3 MB in closed segments at the end |
| Connecting 60,000 producers | | All within 14 s; 1.2 to 3.4 s for each generator's 1,333 |
| Broker | | 1.3 CPUs for the process, 2.6 for the machine; 57 MB/s out and 51 MB/s in |
| Active controller | | 176 entries per second, 0.4 CPUs, at most 241 MB of heap; it fenced no broker |

| 160 s at 1.5 GB/s with 500 replay jobs, one broker destroyed | Target | Measured |
|---|---|---|
| Replay of 60 GB of remote-only JSON, 2.2 MB/s per job | 1 GB/s | 1,099 MB/s; the slowest job 1.7 MB/s; 262 MB/s downloaded |
| Failover of its 433 replicas, of which 200 had live traffic | | Fenced after 1.0 s; longest delivery gap 3.9 s, with a 3 s request timeout |
| Rebuild, from the start of the empty replacement until it is in every ISR | under 10 min | 48 s |
| Live p99 | under 50 ms | **15 s** (p50 90 ms). The busiest partition's producer fell behind; the other generators had 0.2 to 1.8 s |
| Verification | | Passed. 0.2% of the records were still unsent at the end |

A second broker's machine was lost by itself just before that run, and stayed down. An earlier run of it was void, because one
consumer fell behind a retention of 60 s; the [journal](full-scale.md) has the details.

Live p99 in milliseconds by cluster size, with 67 partitions, 1,333 connections and one generator per broker. A step has three
windows of 10 s; the column for 3 brokers has the median and range of five clusters.

| MB/s per broker | 3 brokers | 15 brokers | 45 brokers |
|---|---|---|---|
| 2.2 | | | 40 |
| 5 | 28 (24 to 34) | 47 | 52 |
| 10 | 37 (29 to 47) | 53 | 60 |
| 15 | 44 (32 to 54) | 60 | 74 |
| 20 | 60 (55 to 71) | 81 | 96 |
| 33 | 112 (80 to 467) | 140 | 524 (ten minutes) |
| 50 | 586 (420 to 1,057) | | |
| **Highest step under 50 ms** | **15** (45 MB/s) | **5** (75 MB/s) | **2.2** (100 MB/s) |

The target for 45 brokers is 80% of the rate per broker at 3; they reach 15%, and fail at 33%. At a limit of 100 ms, all three sizes reach
the 20 MB/s step.

**4.5 GB/s on 9,000 partitions is not reached.** In steps of 20 s, with eight generators per leader, the brokers carried 2.2 GB/s with a p50 of 0.6 s, and accepted
about 2.7 GB/s of the 4.5 offered. Every sent record was verified. The limit is CPU: brokers and generators used over 3 of their 4 CPUs,
including one for the tunnel, and followers kept leaving the ISRs. The busiest partition's 51 MB/s is also all that a typical pair of
these machines carries.

To repeat this, start a distributed MinIO with a [fault proxy](../docs/testing.md#fault-proxy) on each of its machines, and
[production nodes](../docs/installation.md) with `rack` set. Then run on each generator machine:

```
scripts/benchmark run --bootstrap-server ... --topic live --partitions 3000 --topic-config retention.ms=60000 --rate 1500000 \
    --generator-count 45 --generator-index "$index" --generators-per-leader 4 --producers 1 --consumers 1 \
    --direct-connections 60000 --start-at "$start_epoch_seconds" --warm-up-seconds 45 --duration-seconds 600 \
    --client-property max.in.flight.requests.per.connection=5 --client-property batch.size=524288 \
    --client-property buffer.memory=268435456 --client-property max.request.size=8388608 \
    --client-property max.partition.fetch.bytes=8388608 \
    --client-property send.buffer.bytes=-1 --client-property receive.buffer.bytes=-1 --output "part-$index.json"
```

`scripts/benchmark report --merge part-*.json` combines the results. For the replay, add `--replay-jobs 500 --replay-partitions 500
--replay-megabytes 60000 --replay-job-rate 2.2 --client-property request.timeout.ms=3000`, destroy a broker, start an empty one with
the same `node.id`, and wait for its `/ready`.

## Idle brokers

A broker with 3,000 replicas and no clients uses 1.4 to 1.6% of a core (three runs; the target is under 2%), and a controller 2.5 to
4.5%. Other programs kept the same CPUs busy. The short `segment.ms` lets the last segments upload before the measurement.

```
scripts/benchmark compare --systems tierlog --workload dense --partitions 3000 --rate 1000 --warm-up-seconds 10 \
    --duration-seconds 10 --topic-config segment.ms=20000 --idle-seconds 120
```
