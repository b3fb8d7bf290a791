# Reads above the stored end

## Problem

In 0.2.0 consumers waited for the bucket, because [a record that was read could lose its offset to another one](bugs/read-offset-is-reused.md) when every disk was rolled back.
The consumers' p99 was therefore that of the acknowledgements: 114 ms at 10,000 records/s on a store with 30 ms, and 361 ms on one with S3's distribution. One PUT to S3 has a p99 of
90 to 200 ms, so no design in which readers wait for it can meet 50 ms.

A prototype without any safety rule measured the change by itself: stock producers at 20,000 records/s, three brokers of 2 CPUs, a disturbed machine. Cells have the mean p50 and the p99 of each round, in ms.

| Fetches end at | Consumer, fixed 30 ms store | Acknowledgement | Consumer, standard store | Consumer, express store |
|---|---|---|---|---|
| The stored end (0.2.0) | 83 / 124, 112, 117 | 82 / 124 | 169 / 457, 434 | 35 / 70, 57 |
| The high watermark | 16 / 53, 51, 47 | 82 / 123 | 50 / 224, 293 | 9 / 26, 24 |
| The same, with [paced replies](reply-pacing.md) | 12 / 31, 24, 22 | 77 / 109 | 40 / 135, 120 | |
| The same, with [pipelined PUTs](pipelined-tail-stream.md) too | 12 / 22, 22, 20 | 65 / 78 | 17 / 36, 35, 36 | |
| The stored end, at 195 PUT/s, uncompressed, uploaded before the commit | p99 49, 49 | | | |

## Options

| Option | Result |
|---|---|
| Visible means stored, for all readers | The simplest, and what a design review proposed. It cannot meet 50 ms, except on the express store with a PUT every 10 ms |
| Keep the metadata log as a second witness of each commit | It takes up to a second, costs brokers times partitions, and a restore loses it |
| Detect the rollback, by a counter on each disk | A rollback to just before the last PUT equals a power loss at that moment, in every disk, counter and object. The model gives a counterexample |
| Reserve offsets by messages | A renewal for each partition, and no reads without a quorum |
| **An implicit reservation: the stored end plus a margin, skipped after a crash of all replicas** | No message, for any partition count. The price is a skip after each such crash |

0.2.0 had rejected a gap after each power loss, because it would skip millions of offsets and fence transactions. A skip is neither: it is one empty batch of at most 65,536 offsets in the replicated log.

## The first rules, and why these are fewer

The first design had been model-checked too. It let a leader read ahead up to the end of the stored end's epoch, even if that epoch was a predecessor's. That needed five further rules.
Allowing it **only in the leader's own epoch** removed them, and the model still holds:

| First design | Why it was needed | Now |
|---|---|---|
| The winner truncates where it contradicts the recorded epoch starts | A later leader could serve an inherited record at an offset where an old disk has an uncommitted record of a leader in between | An inherited record is served only once it is stored, or if its own leader served it. Any other log has the same record there, or a skip |
| After a restore, it truncates unproven records of later epochs | The same, without the epoch starts. It lost committed `acks=1` records | No truncation |
| `readAheadEpoch`, which each such election raises and each successor obeys | To stop reading ahead in a predecessor's epoch | The start of the leader's own epoch |
| A graceful stop raises `readAheadEpoch`, with the leader's epoch as a fence | | It releases a position. Read-ahead resumes by itself once the bucket passes it, so an abandoned stop needs no new epoch, and the request is valid after the handover. `fullyUploaded` implies a release |
| The margin is a topic setting, only raised, after two snapshots | | A constant |

The cost is small: after a failover, the inherited records that the old leader had not yet made visible wait for one PUT, as the new leader's first records do in both designs.
Followers keep the limits that they were sent, so in a store outage a new leader serves what its predecessor did.

| Model | Bounds | States, first design | States, now |
|---|---|---|---|
| 4 epochs | 4 offsets, margin 1 | 14,862,219 | Not finished within 280 s on a loaded machine |
| 4 epochs | 3 offsets, margin 1 (first design: 1 to 2) | 8,232,288 | 825,679 |
| 5 epochs | 2 offsets, margin 1 | 7,707,458 | 1,018,997 |
| 3 epochs | 4 offsets, margin 2 | | 137,796 |

Each of the 12 switches that remove a rule gives a violation within 9,000 states.

## Smaller decisions

- **The limit is the high watermark or the stored end, never the sum.** A read limit must be a batch boundary. Marks of earlier high watermarks would use the margin fully, but it binds only above about 650,000 records/s in one partition at 100 ms, and latency then falls back to that of a PUT.
- **`read_committed` waits for markers too.** The last stable offset at the high watermark can rest on a marker that only the disks have. A short queue of such commits gives the stable offset as of the stored end, which fixed a known issue.
- **The latest offset waits up to a second for committed records.** Answering the read limit at once is safe, but a script that writes with `acks=1` to a new topic and then asks for the end would get 0. Waiting without a limit, as 0.2.0 did, would keep `read_committed` consumers from starting in an outage.
- **Fetch responses still report the high watermark**, so lag metrics are true and `kcat -e` does not end early.
- **A release at the first handover, not only at the last broker.** When all brokers stop at once, a partition can arrive at a broker that has already finished its own releases.
- **Idle partitions are not released.** That would spare them the skip, but every record of a slow topic would then wait for a PUT.
- **Coordinators keep one fallback.** If any topic has `remote.ack.enable=false`, a step of a transaction that the bucket has not confirmed within 0.5 s is recorded in the metadata log instead, because such topics must keep working in a store outage. It is one request; the 100 ms poll is gone.

## One state machine and one queue

`DurabilityState` and `OffsetWaiters` replaced the witnessed offset with its two rules and its 5 s timer, its message to the followers, three queues of appends, the wait of ListOffsets on metadata listeners, and the coordinator's poll.

The reports of committed offsets every 200 ms remain, although no read depends on them any more. Lag metrics, load balancing, the recovery point of a partition without a leader, and elections of topics without `remote.ack.enable` still use them.
So do the reservations that size a recovery's gap.

## Found on the way

An election compared positions, so a log of a later epoch passed although that epoch had replaced a record of the bucket. Before a restore, the committed offsets in the metadata hid that. Reports now carry their epochs.
A recovery after a restore still trusted a log up to its own high watermark, which was [a bug](bugs/recovery-trusts-replaced-high-watermark.md).
