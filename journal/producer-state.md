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

## Limits

A partition keeps 250,000 producers; above that, the longest idle one expires early. Expiry is not logged in the WAL: a
restart may bring a producer back, and producers of replayed batches count as active at the first known cluster time. Both
only delay expiry. Checkpoints and snapshots are encoded on the event loop, in time proportional to the number of producers.
