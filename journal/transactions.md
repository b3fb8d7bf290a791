# Transactions

Streams with `exactly_once_v2`, Flink's exactly-once sink and every transactional producer failed at their start on 0.1.0.

## The index

`TransactionIndex` is derived from batch headers alone, because the WAL keeps only the headers of a large write. Kafka puts a marker's outcome in
its record, so the marker repeats it in the base sequence (-1 or -2), which clients ignore. The alternative, a WAL record of its own for each marker,
would have needed the same change in replication.

A committed transaction is dropped once its marker is below the high watermark, unless it spans a segment boundary. Keeping exactly those makes
the open transactions known at every boundary, which is what an upload, a rebuild from the remote end offset and the discarding of a damaged segment need.

Dropping aborted transactions from memory after their upload was rejected: after a restore from an older snapshot a segment is uploaded again, and
its footer would lack them. The index is bounded by evicting whole segments earlier instead.

A footer and a page without transactions keep version 1, so objects do not grow and the repair of an old object reproduces its bytes.

## Markers are checked by the partition

In Kafka a late marker or a late batch can end or begin the wrong transaction, and a transaction whose coordinator has forgotten it hangs. Tierlog can
also lose the tail of the coordinator's log alone, so pushing markers is not enough.

| Option | Result |
|---|---|
| Coordinator epochs, as in Kafka | A retry of one coordinator can still end the next transaction of the same epoch. Rejected |
| A transaction number in each batch | The header has no free field. Rejected |
| The leader keeps the number in memory, and asks the coordinator after a leader change | Chosen. The same query ends orphans and serves an operator's abort |

The query needs the coordinator of a producer id, and the log has no transactional id. So a coordinator assigns only ids that are congruent to
its partition's index.

After a lost tail, a decision is applied only if it is certain to be about the open transaction; otherwise the transaction is aborted. A partial
commit can be reported, but an aborted record that a reader has seen cannot be taken back.

## Faults found

- The simulator, in 3 of its first 56 seeds with transactions: a request for a broker that had not registered yet ended that broker.
- `kafka-transactions find-hanging --broker-id` sends DescribeProducers to followers too. The first version answered only on leaders.
- The simulator, in about 1 seed of 1,000: `read_committed` returned an aborted record after a recovery. The design assumed that a leader sees every
  transaction that is open before a gap, and writes a new marker. But a recovery also attaches an uploaded object above a segment that was lost, and
  that object was written after the lost marker. Aborting whatever is open before a gap would be wrong, since a leader may commit it afterwards, and the
  footer could not tell a commit in its segment from a marker before it. Footers now list the commits of earlier transactions, so a transaction
  that the object after a gap does not know is aborted. Staged offsets had the same hole: a later epoch's commit could include them.
  That abort was silent at first. Only the footers show it, and the controller's decisions read no object, so the read that applies it reports it.
- `TransactionalClientsTest` failed in half of its runs, because librdkafka 2.14.1 neither ended a transaction nor failed after a broker was killed.
  Its debug log shows a successful AddOffsetsToTxn and then no request: it waits for the cached group coordinator, whose thread it ended when that
  broker left the metadata. That is [librdkafka's issue 5511](https://github.com/confluentinc/librdkafka/issues/5511). Listing dead brokers for longer
  would avoid it, but would stall the admin calls that ask every broker, so it was not built. The first workaround passed a timeout to the call; among
  14 producers and a full stop, one ignored it for 60 s. The test's application now waits on another thread and replaces the producer, and the same 14
  producers passed five full stops.
- A false alarm in 1 of 3,200 seeds: "Hanging transaction" after the flush of a full stop that never followed. The partition refuses every write for a minute,
  and a marker must be no exception, since the disks may be erased. The check's 40 s now start when that minute ends.

## Speed

The goal was twice Kafka's rate and half its commit p99; the figures are in [the measurements](measurements-after-0.1.0.md). The rate is 4.5 times Kafka's with 32 producers and
12 times with 256. The commit p99 is missed: it is 13 to 15% above Kafka's, at those higher rates.

**Roofline.** A commit is one client round trip and one replicated write in both systems, and Tierlog's write includes a sync on three disks. Kafka's rate is low
because a producer's next transaction waits for the markers, which its commit time does not include. So half of Kafka's commit p99 would need a synced
write in half the time of an unsynced one. Answering before the decision is durable would reach that, and is excluded by the guarantees.

**Profile and designs.** A prototype timed, in `LogWriter`, how long a response waits for the previous entry, and the replicated write. Each row is one run on a VM with
8 AMD EPYC cores for all nodes and 32 producers: the last 10 s of 80 s, in milliseconds. The two inner times are those of one broker over 4 s.

| At most 600 transactions/s | Commit p50 | Commit p99 | Wait p50, p99 | Write p50, p99 |
|---|---|---|---|---|
| Kafka 4.4 (549/s) | 1.3 | 5.3 | | |
| Tierlog (595/s) | 1.5 | 5.0 | 0.0, 2.0 | 1.2, 3.4 |
| 16 entries in flight | 2.0 | 6.6 | 0.0, 0.5 | 1.6, 5.1 |
| 96 coordinator partitions instead of 16 | 2.1 | 15.9 | 0.0, 2.7 | 1.7, 5.0 |
| No minimum intervals between syncs and pulls | 2.2 | 8.4 | 0.0, 2.2 | 1.4, 3.7 |

| Closed loop, on a second VM | Transactions/s | Commit p99 | Wait p50, p99 | Write p50, p99 |
|---|---|---|---|---|
| Kafka 4.4 | 715 | 6.0 | | |
| Tierlog | 824 | 37.4 | 2.1, 25.0 | 6.6, 30.5 |
| 16 entries in flight | 1,206 | 24.8 | 0.0, 2.2 | 4.6, 16.4 |
| 96 coordinator partitions | 1,520 | 17.9 | 0.0, 6.4 | 3.0, 12.3 |
| No minimum intervals | 1,613 | 19.8 | 0.8, 8.0 | 3.5, 13.1 |

At equal rates the replicated write is 80% of the median commit, and its p99 alone is above the goal of 2.7 ms, so removing the wait cannot reach the goal.
Several entries in flight do remove the wait. That prototype is unsafe, since a refused append could be followed by an accepted one, and it is not in the history.
No design was adopted. The runs cannot rank them: the rate of the closed loop was still rising after 80 s, it rose with each system's position in the order, and
earlier windows of the first table had a p99 of up to 52 ms. With a warm-up of 12 s, which was the first attempt, every figure was several times worse.
On that second VM, Tierlog's rate was only 1.2 times Kafka's; the published comparison has separate cores for each broker and for the clients.

## Cost for other workloads

Workloads without transactions and compaction may lose 3%. No commit differs by these features alone, so a profile of three brokers (f0d9d223, 18 s each) stands in for an alternating comparison. Their classes and methods were on the stack in 6 of 2,179
Java samples of `fleet` at 35,000 records/s (0.3%), and in 1 of 1,887 of `gateway` at 60,000. That omits indirect costs, such as larger objects and more compilation.
