# Measurements after 0.1.0

Runs of commits between 0.1.0 and the one that [measurements-0.2.0](measurements-0.2.0.md) describes, which were not repeated on that commit. The
[method](../docs/benchmarks.md) is the same, and so is the machine unless a section names another. The ingest rates have [their own file](ingest-rates.md).

## Devices

One run of `--workload devices` for 40 s at commit c1e4453.

| | Kafka | Tierlog |
|---|---|---|
| The last device finishes after | 23.0 s | 20.2 s |
| Live p99 during the uploads; in the worst second | 1,925 ms; 2,359 ms | 40 ms; 86 ms |

## Transactions

`scripts/benchmark transactions --seconds 12`: stock Java producers in a closed loop, each transaction with 10 records of 200 bytes for 2 of 48
partitions. Three brokers with two cores each on one 32-core AMD EPYC machine; the ranges of three alternating runs. Only Tierlog syncs.

| Producers | System | Transactions/s | Commit p99 (ms) | Whole transaction p99 (ms) |
|---|---|---|---|---|
| 32 | Kafka 4.4 | 762 to 779 | 5.0 to 5.6 | 57 to 61 |
| 32 | Tierlog | 3,353 to 3,570 | 5.7 to 6.3 | 14.5 to 15.4 |
| 256 | Kafka 4.4 | 756 to 920 | 16.8 to 21.8 | 631 to 1,163 |
| 256 | Tierlog | 10,228 to 11,986 | 19.1 to 21.8 | 44 to 56 |

## Slow broker

Six brokers with 2 CPUs each on separate virtual machines, `gateway` with 400 partitions at 40,000 records/s, three faults of each kind. The figures are the
consecutive 1 s windows with a p99 above 50 ms; the target is 5.

| 50 ms syncs | A 150 ms pause in every second | 30 ms of network delay |
|---|---|---|
| 5, 4, 5 | 3, 3, 4 | **Missed:** 8, in one run with the current rule. With an [earlier rule](demotion.md), 5 and 4; its third fault preceded the measurement |

## Separate machines

The traffic of [Full scale](measurements-0.1.0.md#full-scale) on virtual machines whose hosts are shared; three runs of 40 s. The relay sends the same bytes over the same hops without a log,
before and after those runs.

| Brokers x CPUs | MB/s per broker | p50, ms | p99, ms (target: 50) | The relay's p99, ms |
|---|---|---|---|---|
| 3 x 4 | 25 (one run) | 21 | 48 | |
| 3 x 4 | 40 | 27 to 29 | **Missed:** 80 to 98 | 95 and 173 |
| 12 x 8 | 33 | 18 to 21 | **Missed:** 117 to 120 | 41 and 200 |

Three such brokers with 2 CPUs each, under `gateway` at 32,000 records/s (80% of the highest step that passed on such machines), had gaps of 165 to 320 ms after SIGTERM,
198 to 369 ms after SIGKILL and 1,773 to 1,822 ms after SIGSTOP, in three faults each.
