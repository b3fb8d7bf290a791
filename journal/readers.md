# Readers

**Problem.** Audit and billing jobs need 5 GB/s, and each byte passed through the brokers. Replay could grow only by adding brokers and moving replicas.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Where readers are listed | In the active controller's memory. Each registers again after a failover, and the new controller publishes no list for 1 s | Records in the metadata log: a new stored format, and entries to clean up after every night |
| The lease | A read barrier each second; the reader serves for 8 s from the moment it sent one. That is below the 10 s before an expired object is deleted, so a reader never mistakes retention for damage | A lease that the controller tracks: nothing ever waits for its end |
| What clients are told | A projected image whose brokers are the readers, so Metadata, DescribeCluster and the fetch path are the brokers' code | Handlers of their own |
| Leader epochs | None (-1) | The partition's epoch: a reader that takes over would be a second leader in one epoch |
| A fetch at the wrong reader | `NOT_LEADER_OR_FOLLOWER`, so a new reader gets its share at once | Serving it: clients would move only with their next metadata refresh, after 5 minutes |
| Partitions and shards | Each shard serves all partitions to its own connections | An owner per partition: without a local log it only adds hand-offs |

**A wrong guess: groups.** FindCoordinator first named the broker. The Java client worked, and fetched nothing from the brokers. librdkafka 2.14 in a classic
group printed nothing for two minutes (its group leader takes metadata from the coordinator, which lists other nodes), and KafkaJS crashed with `Broker 3 not
found in the cached metadata`. A reader now names itself and forwards each request, with the client's identity, to the coordinator's replication port, where the
broker authorizes it. All seven tested clients then read in groups, and the brokers' fetch counters stay at 0.

A fetch can wait for five minutes, longer than the lease. So its records are dropped if the lease has ended, or users or ACLs have changed, since it began.

## Measurements

Virtual machines (AMD EPYC), with the code of 6828ab11 before segments were compressed locally. Stock Java consumers verified every record, without a
violation. The history is JSON that the store holds at 0.23 of its size; Kafka 4.4 stores it uncompressed. Ranges are three alternating runs.

**One machine** of 8 cores: the reader (2 GiB) or one Kafka broker on 2 cores, MinIO behind 30 ms on 3, the jobs on 3; 3 GB of history, 12 s windows (10 s for one job).

| | Target | Reader | Kafka | Ratio of medians |
|---|---|---|---|---|
| 32 jobs, MB per CPU-second | 2x | 486, 474, 545 | 422, 521, 486 | **1.0x: missed** |
| 32 jobs, MB/s | | 931, 909, 1,065 | 779, 944, 817 | 1.1x |
| 1 job, MB/s | 800 or its client's limit | 592, 656, 643 | 217, 245, 232 | 2.8x; **800 is missed** |

The single job's process used 0.7 to 0.9 cores and the reader 1.2 of 2. The consumer has one thread, so it may be the limit, but that was not shown.

| Profile | Shares of the CPU time |
|---|---|
| Reader, 1 job, 1.88 ns per byte | zstd 55%, socket writes 21%, the copy into the response 5%, the S3 SDK 5%, wake-ups 4%, checksums and other decoding 4%, store reads 3%, other 3% |
| Kafka, 32 jobs, 1.96 ns per byte | Store reads 22%, socket writes 21%, garbage collection 18%, the S3 SDK 13%, wake-ups 6%, other 20% |

**Roofline.** Decompression takes 1.04 ns per byte and the socket 0.39, so a reader that did nothing else would deliver 700 MB per CPU-second: 1.4 times Kafka.
2x needs 0.5 ns per byte less than that floor. Only sending stored bytes undecoded gets there, and a chunk is not a Kafka batch. Uncompressed objects would, at four times the
store bill. Batches that producers compress are stored and sent as they are; that case was not measured.

**Designs**, with 32 jobs on a second such machine, each on a new process after 38 s. The machine became faster from run to run, which favors the later rows.

| Design | MB per CPU-second | MB per GET |
|---|---|---|
| The brokers' cold reads | 266, 318, 404 | 1.1 |
| Larger GETs (kept): a job at the end of its partition releases its read-ahead window, and ranges are up to 16 MiB | 356, 396, 425 | 3.2 |
| Those, and slices of cached chunks instead of a copy (70b35626, removed by bc804d6f) | 475, 458, 588 | 3.3 |
| Only the released windows; one run, the last | 625 | 2.2 |

16 MiB ranges alone left the GETs at 1.1 MB on a loaded machine: every finished pass kept its window for 15 s, and shrank the others. Slices were removed after a
profile on that machine, where socket writes grew by more than the copy had cost. The runs above came later and suggest a gain of 15% or more instead, although the copy is only 5% of
the profile. They deserve a longer comparison, with TLS and with the memory that partial chunks keep allocated. Brokers could release finished windows too.

**Separate machines:** ten readers of 1 core and 896 MiB, one MinIO of 8 cores without added latency, 100 unthrottled jobs on five machines, 6 GB of history. Nine readers were
frozen and resumed every 24 s, and the last 12 s of each period held a 10 s window.

| Readers | MB/s | Ratio |
|---|---|---|
| 1 | 78, 88, 58 | |
| 10 | 762, 678, 738 | 9.5x of the medians (target 8x); 9.8x, 7.7x and 12.7x by pair |

A reader's process got only 0.3 to 0.5 of its core; the rest probably went to those machines' virtual network. A first run with 2 GiB per reader is void, because the ten caches held most
of the history. In it, one saturated reader did not answer `/metrics` within 8 s; its HTTP loop has background priority.

**Live traffic** on the same machines: `gateway` on 60 partitions and three brokers of 2 cores, with and without 500 jobs at 1 MB/s on the readers (2 GiB each, so partly from their
caches; 475 and 497 MB/s were delivered). Two alternating pairs, one 6 s step per rate; p99 in ms.

| Records/s | Without jobs | With jobs |
|---|---|---|
| 10,000 | 29, 31 | 35, 37 |
| 15,000 | 46, 46 | 44, 34 |
| 20,000 | 58, 49 | 47, 37 |
| 25,000 | 39, 59 | 49, 53 |
| Mean | 44.5 | 41.8 |

The means are within 10%, but single steps differ by up to 26% in both directions. The highest rate under 50 ms was 15,000 and 20,000 without jobs, and 25,000 and 20,000 with them.
So no cost was found, and these runs are too few and too short to bound it at 10%.

**Live traffic on one machine** of 32 CPUs (shortly before f4cbee16): three brokers on 2 CPUs each, two readers on 4, MinIO on 5, and the generators on the rest. Three alternating pairs of 8 s steps; the 500 jobs read 500 MB/s
from 8 GB of history, and every run was verified. p99 in ms.

| Records/s | Without jobs | With jobs |
|---|---|---|
| 20,000 | 20, 13, 18 | 43, 18, 75 |
| 90,000 | 50, 39, 52 | 399, 53, 4,391 |
| 110,000 | 38, 37, 64 | 979, 42, 8,585 |
| 130,000 | 128, 51, 1,974 | 684, 90, 9,241 |
| 150,000 | 76, 59, 2,998 | 1,196, 696, 8,978 |

**Here the 10% are missed.** The hypervisor took 3 to 15 CPUs during the third run with jobs and up to 4 during the one before; the first three runs were not sampled. In the second pair, where it took at most 1.1 during the jobs, the highest passing rate
was the same, but p99 up to it was 15 to 40% higher. The readers used 1.5 cores and the store 1.2 instead of 0.2, while the brokers used 4.3 at 110,000 records/s against about 4.2 without jobs. Brokers serve no byte of the replay, so the floor is no
change at all; what remains is the shared host and store. Readers belong on their own machines.
