# The performance tables of 0.2.0

These tables were the manual's page on performance in 0.2.0. [write-path-measurements](write-path-measurements.md) supersedes those with the default settings.

[Benchmarks](../docs/benchmarks.md) defines the workloads, the commands and Kafka's settings. **Unless it says otherwise, every figure has `remote.ack.enable=false`**, which is not the default.
Tierlog then syncs every acknowledgement on all in-sync replicas, and uploads new records every second. Kafka 4.4.0 does neither, and Tierlog 0.1.0 only syncs. Every record of every run in these tables is verified.

Unless a section says otherwise, the machine is virtual, with 32 AMD EPYC CPUs and one disk, and runs nothing else. Three brokers have 2 CPUs and 4 GiB each,
and the network is loopback. Version 0.1.0 is commit 0c2f96c. Figures are medians of three runs, with their range. [ingest-rates](ingest-rates.md) has each run and the causes of the misses.

The **highest rate** is the last step of `scripts/benchmark compare --rates` with p99 <= 50 ms in two of three 4 s windows, after 40 to 45 s of warm-up. Steps are 20 to 33% apart.
Tierlog's ladders (commit 6f9c43b4) ran an hour after those of Kafka and 0.1.0, on another machine of the same type. Ladders that alternated with them began at
145,000 (gateway) and 80,000 records/s (fleet), and a newly started Tierlog failed that step in two of three runs.

## Remote acknowledgements

By default, acknowledgements and live consumers wait for the bucket, which on a 30 ms store misses the 50 ms target at any rate. [Sizing](../docs/sizing.md#tail-objects) has the
acknowledgement latency, and [Producer settings](../docs/migration.md#producer-settings) the rates from which producers fall behind.

| Workload, records/s | 5e2e89d8, where the setting is off | c27ffe08, where it is on |
|---|---|---|
| `gateway`, 3,000: p99 to the consumer | 17 ms (15 to 43) | 201 ms (191 to 209) |
| `gateway`, 15,000 | 16 ms (14 to 68) | 471 ms (226 to 918) |
| `gateway`, 40,000 | 26 ms (17 to 73) | 5.8 s (5.8 to 6.1), falling behind |
| `fleet`, 3,000 | 18 ms (16 to 56) | 107 ms (101 to 137) |
| `fleet`, 10,000 | 20 ms (15 to 33) | 2.2 s (2.2 to 3.4), falling behind |
| `fleet`, 25,000 | 23 ms (12 to 49) | 5.5 s (5.4 to 5.9), falling behind |
| `bulk`: MB/s | 202 (198 to 211) | 218 (191 to 251) |

Each commit ran with its defaults, three times and alternately, with `scripts/benchmark compare --systems tierlog --warm-up-seconds 6 --duration-seconds 6`. Such short windows
include the JIT compiler's warm-up, and the host delayed the CPUs in four of the six runs, so compare only within this table. The columns also differ by every other fix between the commits.

## Cost of the bug fixes

The sections below precede the bug fixes of 0.2.0, and were not measured again. Commit e2076618 has most of those fixes. Against 5e2e89d8, in alternating runs of 8 s after 8 s of warm-up:

| Workload | 5e2e89d8 | e2076618 |
|---|---|---|
| `bulk` with `remote.ack.enable=false`: MB/s | 294 (280 to 297) | 274 (252 to 285) |
| `gateway` at 3,000 records/s with `remote.ack.enable=true`: p99 to the consumer | 90 ms (89 to 91) | 166 ms (164 to 170) |

Consumers now wait for the bucket too. [cost-of-bug-fixes](cost-of-bug-fixes.md) has the other workloads and the fixes up to 3ee24aaa, whose medians stayed within the earlier ranges. Later changes were not measured.

## Fleet

| | Kafka | 0.1.0 | Tierlog | Target |
|---|---|---|---|---|
| Highest rate, records/s | 14,000 (11,000 to 18,000\*) | 90,000\* (75,000 to 90,000\*) | 90,000 (75,000 to 90,000) | **Missed:** 8x Kafka and 1.4x 0.1.0 |
| At 75,000: cores of 6; disk writes in MB/s | | 4.5; 499 | 4.9; 319 | |
| Ten minutes at 72,000, one run: p99; 10 s intervals under 50 ms | | | 20 ms; 60 of 60 | 95% |

\* The top step of that ladder, so the limit may be higher.

## Gateway

| | Kafka | 0.1.0 | Tierlog | Target |
|---|---|---|---|---|
| Highest rate, records/s | 45,000 in one run, less in two | 145,000\* (115,000 to 145,000\*) | 145,000 (115,000 to 180,000\*) | **Missed:** 4x Kafka and 2x 0.1.0 |
| At 145,000: cores of 6; disk writes in MB/s | | 3.2; 934 | 4.1; 601 | |
| At 145,000: mean WAL sync; mean Produce time, ms | | 0.5 to 1.9; 2.9 to 7.2 | 0.4; 3.1 to 3.8 | |
| Ten minutes at 144,000, one run: p99; 10 s intervals under 50 ms | | | 27 ms; 59 of 60 | 95% |

Kafka has reached 60,000 records/s on other machines of this type. [Sizing](../docs/sizing.md#brokers) has the bytes that are stored and sent.

## Bulk

Commit 6d5ee56c, in alternating runs of 15 s after 25 s of warm-up. In two of Kafka's runs its upload backlog grew.

| | Kafka | 0.1.0 | Tierlog | Target |
|---|---|---|---|---|
| MB/s | 239 (206 to 328) | 226 (189 to 351) | 389 (312 to 409) | **Missed:** 3x Kafka |

## Other loads

Commit 6d5ee56c, in alternating runs of 20 s after 40 s of warm-up. Each machine has 8 CPUs on a shared host, and the generator also uses the brokers' CPUs.
The target was to be no slower than 0.1.0.

| | 0.1.0 | Tierlog |
|---|---|---|
| 8 replay jobs, MB/s | 1,102 (1,019 to 1,110) | **Missed:** 869 (837 to 956) |
| Catch-up of a consumer 30 s behind, with 60 s of retention, MB/s | 383 (376 to 417) | **Missed:** 153 (143 to 169) |
| From start to serving after SIGKILL, with 200 replicas, s | 5.4 (5.3 to 6.3) | **Missed:** 6.2 (5.9 to 6.8) |
| p99 in ms with gzip; ten consumer sets; 500 topics; a common tick; TLS | 13; 19; 12; 24; 23 | **Missed:** 23; 27; 19; 49; 23 |

## Separate machines

Commit 6d5ee56c, in alternating runs with steps of 24 s. Three brokers in three racks have virtual machines with 4 CPUs on shared hosts, and the traffic of
[Full scale](#full-scale). A relay that sends 40 MB/s per broker over the same hops, without a log, had a p99 of 81 to 177 ms.

| p99 in ms, at MB/s per broker | 0.1.0 | Tierlog | Target |
|---|---|---|---|
| 25 | 268 (46 to 799) | 105 (49 to 181) | |
| 40 | 3,310 (387 to 3,523) | 95 (77 to 193) | **Missed:** 50 |

## Failover

**Shortly before commit 13619197**, which precedes 0.1.0. The longest delivery gap in milliseconds, from `compare --fault term|kill|stop`.

| Signal | Target | dense at 2,500 records/s | gateway at 100,000 records/s |
|---|---|---|---|
| SIGTERM | 500 | 126 (91 to 191) | 438 (328 to 498) |
| SIGKILL | 1,000 | 789 (468 to 816) | 392 (277 to 435) |
| SIGSTOP | 2,500 | 1,664 (1,632 to 1,739) | 1,672 (1,581 to 1,853) |

## Full scale

**Shortly before commit 2d031e30**, which precedes 0.1.0; one run each. 45 brokers in three racks, 12 MinIO nodes behind a faulty proxy and 45 generators are separate virtual machines
with 4 CPUs, one of which their network takes. Gateways send 96% of the records, and 60,000 connections the rest, to 3,000 partitions. Segments have
32 MiB and stay local for 10 s, and the topic keeps 60 to 300 s: six hours of local data and 180 days of history are extrapolated.

| At 1.5 GB/s | Target | Tierlog |
|---|---|---|
| Delivered in ten minutes, with uploads keeping up | | 900 million records |
| Live p99 | under 50 ms | **Missed:** 524 ms |
| Live p99 with 500 replay jobs and a destroyed broker | under 50 ms | **Missed:** 15 s |
| Their replay; the longest gap; the rebuild | 1 GB/s; 2.5 s; 10 min | 1,099 MB/s; **3.9 s**; 48 s |

A later run ([full-scale](full-scale.md)), of commit b2a9327a on overloaded hosts, is void: one consumer fell behind the retention, so not every record was verified.

## Catalog

**Shortly before commit a4b3d9e8**, which precedes 0.1.0; three repetitions in one run. `scripts/benchmark catalog` starts 45 brokers and 3 controllers on 16 CPUs from **synthetic**
metadata of 180 days: 75 million segments, or 20 PB, in 3,000 partitions. Files are on tmpfs, and the store adds 30 ms to each request.

| | Target | Tierlog |
|---|---|---|
| Heap of a controller; of a broker | under 2 GiB | 79 MB; 88 MB |
| Controller failover | under 2 s | 0.88 to 1.05 s |
| Start of all three controllers | under 10 s | 7.5 to 7.6 s |
| Start of a broker, until its 200 replicas are in sync | | 3.8 to 4.2 s |
| Finding and reading a record 90 days back | at most 4 GETs | 3 GETs; 156 to 256 ms |
| Retention, with 20 segments expiring per second | keeps up | Hidden within 0.5 s; deleted within 21 s |

## Other measurements

- Bursts, small and compressed records, and replay during a rebuild miss the 50 ms target ([latency-targets](latency-targets.md)).
- Devices, transactions, a slow broker and failover on separate machines were measured on earlier commits ([measurements-after-0.1.0](measurements-after-0.1.0.md));
  replay beside Kafka, large restarts and idle brokers on 0.1.0 ([measurements-0.1.0](measurements-0.1.0.md)).
- Not measured on these commits: the highest rates with incompressible records, with compressing producers and with 4 CPUs per broker, and failover at 80% of the highest rate.
