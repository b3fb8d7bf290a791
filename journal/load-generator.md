# Load generator and Kafka peer

## Problem

A comparison at p99 <= 50 ms needs a generator that stays on schedule at 300,000 one-record requests/s and at 1 GB/s, and
that verifies 360 million records (30 minutes at 200,000/s) in bounded memory.

## Verification

- Keeping (offset, record) for each acknowledgement until every consumer set has read it gives exact messages, but its memory
  grows with consumer lag, and producers and consumers contend for it. Not built.
- Chosen: a sequence number per key finds loss, duplication and reordering at once, and a sum of hashes per 4,096 offsets for each
  party finds lost tails and wrong offsets after the drain. That is 88,000 sums per party for 360 million records. The cost: an
  offset disagreement is located only to its block, and every send needs a known outcome, so producers retry without a limit.
- Replay history has sequence number = offset, so 500 jobs verify it without any shared state.

## The generator's limit

Against `GeneratorCapacity`, in 4 s steps on a shared 32-core machine with a load average of about 25:

| Workload | Offered records/s | Delivered | Scheduling lag p99 | Generator cores |
|---|---|---|---|---|
| gateway, 64 KiB batches | 1,000,000 | 998,610 (999 MB/s) | 4.7 ms | 11.7 |
| fleet, no skew, 13 event loops | 100,000 | 99,874 | 2.9 ms | 5.4 |
| fleet, no skew, 13 event loops | 300,000 | 302,399 | 140 ms | 8.4 |
| fleet, no skew, 20 event loops, load average 34 | 300,000 | 304,240 | 251 ms | 7.1 |

The fleet costs about 28 µs of CPU per record, consumers included, so 300,000/s needs under 9 cores. Both runs at that rate
competed with other programs and with the fake cluster for CPUs; their lag has not been measured on a quiet machine.

## Wrong guesses

- The first JSON events compressed 5.6x instead of 4x. A random trace id in each event corrected that, and a test now checks it.
- Plain upload lag cannot decide whether uploads keep up: open segments make it grow for minutes after any start (953 MB after
  one minute of fleet on Kafka, with no closed segment waiting). Only bytes beyond one segment per partition count.
- Bulk with `linger.ms=5` gave 22 MB/s on Kafka: nearly empty batches of 256 KiB each exhausted the producer's 32 MiB buffer.
  Bulk producers now wait up to 500 ms for a full batch, and have 64 MiB.
- Kafka's controllers, not only its brokers, need `remote.log.storage.system.enable`; otherwise CreateTopics fails.
- KIP-1023 (`follower.fetch.last.tiered.offset.enable`) looked like the fair setting for a rebuild. With it, the erased broker retried
  the idle, completely uploaded partitions for the 40 s that we waited, with "the leader does not know the earliest pending
  upload offset". It is off; with 10 s of local retention it would save little.

## Tuning the Kafka peer

Kafka first reached only 11,000 records/s on fleet and 25,000 on gateway, where 18,000 and 60,000 were expected. Its p99 was 50 to 60 ms
even at low rates, which points to pauses rather than to capacity. The safepoint log showed a G1 pause of 35 to 60 ms every 8 s in each
broker. A tenuring threshold of 1, set together with huge pages, cut the pauses to 10 ms, so they were probably spent on copying the
start-up objects again. Each row is one run; the first four ran beside a second cluster on the same machine.

| Change | fleet p99 in ms | gateway p99 in ms |
|---|---|---|
| None | 58 to 69 at 14,000/s | 82 to 86 at 40,000/s |
| Memory touched before the run (kept for all later runs) | 61 | 67 to 75; at 60,000/s, 68 to 97 instead of over 1,200 |
| Huge pages | 53 | 61 to 68 |
| `replica.fetch.min.bytes` of 1 MiB with a 2 ms wait | over 590 | 87 to 89 |
| G1, huge pages, tenuring threshold 1 | 38 at 14,000/s; 881 at 18,000/s | 53 at 45,000/s; 58 at 60,000/s |
| Parallel collector and compact object headers as well (chosen) | 28 at 14,000/s and at 18,000/s | 42 at 45,000/s; 49 at 60,000/s |

In the last run the generator also had the parallel collector. With ZGC in the generator, the later searches found 18,000 on fleet but only
41,000 on gateway, so that difference, or the host, may account for part of the gateway gain. On gateway at 40,000/s, ZGC in the brokers
(73 ms), two replica fetchers (83 ms), and 1 or 3 network threads (77 and 81 ms) did not help.
