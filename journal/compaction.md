# Compaction

Kafka Streams, distributed Connect and MirrorMaker 2 did not start on 0.1.0, because each creates compacted topics.

## Where the result lives

Rewriting local segments, as Kafka does, would end the rule that every replica has the same segments. So the leader compacts in the bucket.

| Option | Verdict |
|---|---|
| A separate list of compacted objects before the chain | Not built: retention, `verify`, timestamp searches and undelete would each need a third case, and the list has no pages |
| One record that replaces the whole prefix | Not built: a partition may have 64 open uploads, and a leader change would discard all work |
| A compacted object is an ordinary entry that replaces consecutive ones | Chosen. The scrubber, retention and `restore` needed no new logic |

An object that is committed inside a page is invisible to the controller, so a late duplicate of its `BeginUpload` would open it again, and the
leader would abort and delete it. A page that was sealed from older entries would list deleted objects. One counter of replacements refuses both.

## More keys than memory

Kafka rewrites the log once for each table of keys. With 5.2 million keys in a table, 125 million records need 24 rounds, which would write the
partition about 12 times. One bit for each record (16 MB) lets the rounds only mark, so each object is written once, and one without marks not at all.
The marks also give the output sizes beforehand, for merging. Reading stays quadratic: 29 GB were downloaded to write 1.2 GB.
Sorting digests on the local disk would make it linear, but needs 2.5 GB of a disk that may be full; it was not built.

The digest is salted SHA-256, of which 96 bits are compared. A faster unkeyed hash would let a producer delete another key's value.

## Batches

Survivors are merged into batches of 64 KiB, since most batches of the target workload hold one record. Removed offsets belong to the following batch.
The first plan extended the preceding one, which needs no re-encoding; but a consumer's position would then pass the end of that batch's leader epoch,
and it would report a truncation.

## What the tests found

- KafkaJS 2.2.4 never advanced past a response that held only the empty batch at the end of an object. The Java client and librdkafka do. A read now continues in the next object.
- 3 of 2,800 seeds left an object in the bucket for ever: retention had passed its offsets inside a page just before its commit. The controller now refuses it.
- Compaction can enlarge a partition when batches are split, so the simulator's check of `retention.bytes` was wrong to count produced bytes.

Three defects were planted in `KeyWindow`: a record that supersedes itself, tombstones removed at once, and earlier segments left unmarked.
The simulator reported them at seeds 12, 12 and 6.

## Frequent leader changes

In the history check, a pass over 64 small segments took about 20 s, and leaders changed more often, so nothing was removed for 400 s. A leader's first pass now takes 8 segments, each
further one twice as many, and the parts of a backlog are 100 ms apart. In a simulation with a store latency of 30 ms and a leader change every 5 s, 30 epochs compacted 0 segments before
and 240 after. The expectation of 400 was wrong: the first pass took 3.2 s, not 1 s, and the second 4.6 s. The two changes were not measured separately. The four sequential GETs for each segment remain.

## `compression.type`

Batches are converted on the validation workers, never on an event loop. A 1 KB request can expand to 1 MB, so the copies have their own limit of 8 MiB for each loop.

## Runs with 100 million keys

[The manual](../docs/compaction.md#speed) has the method.

| Run | Duration | Produce-to-consume p99 before | p99 during | Maximum during |
|---|---|---|---|---|
| 1 | 424 s | 11.1 ms | 11.4 ms | 43 ms |
| 2 | 483 s | 11.0 ms | 12.9 ms | 50 ms |
| 3 | 658 s | 14.0 ms | 15.3 ms | 71 ms |
| 4 | 544 s | 14.2 ms | 19.5 ms | 120 ms |
