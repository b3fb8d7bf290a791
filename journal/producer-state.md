# Producer state without snapshot files

## Problem

A truncation must roll producer state back, a rebuilt replica needs the state at its start offset, and an uploaded object
carries the state at its end offset.

## Options

1. Store a snapshot with each closed segment. The snapshot at the log's start offset belongs to a segment that has been
   deleted, so it needs a file of its own, and no other replica's batches can repair it. Every segment roll also writes all
   producers of the partition.
2. Keep, per producer, every uncommitted batch and the last five committed ones, and derive a snapshot at any offset by
   leaving out the batches at or above it.

Option 2 was built; option 1 was not, so there are no numbers to compare.

## Why a derived snapshot is enough

It lacks only batches that five committed batches of the same producer follow. A retry of those is recognized by its sequence
alone (see below). A follower does not check sequences, and after appending the log from the snapshot's offset on it has
exactly the leader's state; `ProducerTableTest` checks this at every offset. If the later batches are lost for good, the
producer's next sequence is a gap under either option.

The cost: two snapshots of one offset may differ in their bytes, so nothing may compare them.

## A wrong guess: a client retries only its last five batches

The Java client's limit of five is per connection. While a batch waits on the connection to a silent leader, the client learns
the new leader and sends it any number of later batches. When the old request times out, its retry lies before all retained
batches. The history check found two producers that had got `OUT_OF_ORDER_SEQUENCE_NUMBER` for such a retry (in one case 146 records
had overtaken it), and repeated it for minutes while all their later records for the partition waited.

A larger window only moves the limit. But the sequences of an epoch have no gap, and only committed batches are dropped, so a batch
before the retained ones is committed. It now gets `DUPLICATE_SEQUENCE_NUMBER`, which the client takes as a success without an
offset. `LateRetryTest` reproduces the case with the stock client.

## Memory, checkpoints and objects

With one object and one array per producer, 27,800 ids on each of 200 partitions exhausted the heap, every checkpoint encoded all of
them on the shard, and every upload carried all of its partition's.

The table is now an append-only list of 40-byte batch headers in offset order, with a hash index of each producer's last entry.
Offset order is also the order of expiry and of truncation, so times are kept for 64 to 128 offset ranges instead of for each
producer. Entries never change, so a snapshot is a reference and a count, and a worker encodes it. A full list is replaced by a
copy of the entries that still matter; truncation, expiry and eviction use the same copy.

A microbenchmark of the two tables, on a machine with a load of 45 to 90 on 32 cores, in thread CPU time (ranges of the runs):

| | Objects | List |
|---|---|---|
| Heap per producer with one batch | 159 B | 50 B |
| Encoded size of it (consecutive ids and equal timestamps, the best case) | 46 B | 7 B |
| Shard time of a checkpoint of 5.56 million | 1,480 to 2,420 ms | 0.1 to 0.2 ms, and 205 to 247 ms on a worker |
| Check and append, 200 partitions of 20 producers | 74 to 144 ns | 128 to 215 ns |
| The same with 1,000 producers each | 595 to 866 ns | 572 to 713 ns |
| Longest append with 333,333 entries in one partition (elapsed time) | | 17 to 26 ms |

The copies cost 50 to 100 ns per batch in small tables. The first version inserted every copied entry into the index, which took
167 to 261 ns and 52 to 59 ms; only each producer's last entry needs it.

Considered and not built: buckets that are copied on write (a producer with many uncommitted batches makes every append to its bucket
linear), and pages that are compacted one by one (they need a sparse directory, and an idle producer pins a page). A checkpoint still
writes the whole state, on its worker; an incremental file was not tried.

At the budget the largest table loses its oldest entries. One order over all partitions would let a client that draws new ids
without end displace the state of every other partition.

An object's state is read only when every replica is lost, and only recent batches can be retried then, so an object gets the newest
entries in proportion to its size. A rebuilt follower gets the whole state from its leader.

## Producers without state

0.1.0 required sequence 0 from a producer that it did not know. After an expiry, or in a topic that was created again, librdkafka
and kafkajs then failed for good. Accepting any sequence at once lets a second batch overtake a first one that was refused, or that
waits at a replaced leader; the first is then lost or reordered.

Recording refusals does not cover the other broker, and they arise in several places before the log. Clients, however, retry in
sequence order. So the first attempt gets a retriable error, and the lowest sequence seen is accepted when it comes again. That
costs one retry, and applies only to ids that can have lost state: those up to the highest that the partition has dropped, and those
allocated before the last topic deletion or restore. The others still start at 0. What remains: if the first batch is refused
before the sequence check in two attempts that both deliver the second, the second is accepted and the first gets an error.

Each entry stores how many sequences directly precede it in the log, so a batch before the first accepted one never gets
`DUPLICATE_SEQUENCE_NUMBER`. A snapshot carries a placeholder with the first sequence of a producer whose retained batches all lie
above its offset; without it, a rebuilt replica could not tell a continued sequence from an accepted gap.

The simulator found a case that the design had missed: a partition that resumes from expired objects has no snapshot at all, so every
id counts as possibly expired there.

## Duplicates after an eviction

With an expiration of 7 days, restarting devices keep the budget full. Shrinking only the largest table then dropped state that was seconds old, while other tables kept
state of the last week. State older than 15 minutes, three times the longest default delivery timeout, now goes first. For the case that recent state alone exceeds the budget:

| Option | Result |
|---|---|
| Refuse new producers | Followers hold two thirds of the state and cannot refuse, and one client that draws ids would stop all others. Not built |
| Refuse a batch that may be a retry | The Java client sends it again in a new epoch, and one timestamp from the future would lock out every evicted producer. Not built |
| A filter of evicted batches | It moves the limit, and needs a stored form. Not built |
| **Accept and report it** | The table stores the highest dropped timestamp. A retry has its original's timestamps, so a later one proves a new batch without trusting a clock |

## Lost batches that counted as duplicates

`DUPLICATE_SEQUENCE_NUMBER` is an acknowledgement, and relies on the count of preceding sequences. Two paths counted lost batches. The state of an object above a gap includes the
gap's batches; the offset of an overtaken one is unknown, so a partition with several gaps now refuses all such retries. The second path was not known: a placeholder stands for
batches after its snapshot, and when those were lost, the next accepted sequence counted them all as written. A log that resumes above a gap now drops the placeholders.

## Limits

Expiry is not logged in the WAL: a restart may bring a producer back, and replayed batches count as appended at the first known
cluster time. Both only delay expiry.
