# Links

## Problem

After MirrorMaker, a stored partition and offset names another record. In a trial, a group that belonged at 30,000 in three partitions got 27,529, 1 and 1,001, and a reversed mirror appended
the whole history to Kafka again. Only the chosen options below were built; the others were rejected by reasoning, and have no numbers.

## Where the copy runs

| Option | Result |
|---|---|
| A process of its own, with a privileged Produce that names offsets | It needs its own placement, failover and credentials, and every byte crosses the network once more |
| **Each partition's leader** | Placement, failover and fencing are those of the leadership. An append must start at the end of the log, so a repeated or late one changes nothing |

The stock consumer hides markers, producer ids and batch boundaries, and would decompress everything. The link uses the stock client's `NetworkClient` and `Metadata`, which bring TLS, SASL and leader discovery,
and copies batches. These classes are not public API, so a new client version can need changes. Topics, groups and end offsets use the stock admin client, for the link's own cluster too.

## What a copied batch looks like

- **Gaps** become empty batches, which the log already had for skips. Recording them in the metadata, like the gaps of a recovery, would add an entry for nearly every batch of a compacted topic.
- **A log that starts above 0** uses `firstOffset`, which a re-created topic already had.
- **Producer ids** get bit 62, which no allocation reaches. Raising `nextProducerId` above the source's instead would not help against the ids that are in use here already.
- **Sequences** become -1, and such a batch does not enter the producer table. With its huge id it would have raised the bound below which every producer counts as having lost its state.
- **An empty batch of a transaction**, which Kafka's cleaner leaves, becomes a plain one. Its marker may be empty too, and then has no outcome.

## Detecting a truncation in the source

| Option | Result |
|---|---|
| The source's leader epochs in the metadata | A write to the metadata before each new epoch's first append, and a restore from an older snapshot would report a truncation that never happened |
| The epoch in a header field of the stored batch | Compaction here removes it |
| **Compare the last record at each resumption, then send `lastFetchedEpoch`** | No stored state, so nothing can be stale. It is blind only if compaction or retention has removed that very record |

## The way back

| Option | Result |
|---|---|
| A transactional producer, with the position as a group offset | After a crash, `read_uncommitted` consumers, the Java default, see the aborted attempt too |
| An idempotent producer with a new id after each failover | A delayed batch of the old id is appended again |
| **One stored producer id, and the record count as the sequence** | The source's own sequence check refuses a repeated batch, and its end offset is the position |

The count requires that the records stay, so a reversal acts as a hold. Group offsets are translated from at most 256 checkpoints per partition, and a scan from the nearest one.
One broker copies all partitions back, and after a failover it reads them again from the start. Spreading that over the leaders is not done.

## Group offsets

The source's offset is written only when it has changed, so consumers may move before producers. Coordinators refuse the link's client id for a promoted topic; otherwise a paused broker could rewind a group later.
That comparison needs the offsets that the link has applied last. The first version kept them in memory, which [gave wrong offsets](bugs/link-undoes-group-reset.md).

| Where to store them | Result |
|---|---|
| In the metadata | An entry every 5 s for each active group, and not atomic with the commit |
| As the offsets of a second group | Users see it, it expires by itself, and a crash between the two commits replaces a local change |
| A flag "written by the link" on each offset | After one local commit, later changes of the source cannot be recognized |
| **In the group, beside its committed offsets** | One entry has both, so they agree after any crash or recovery. The coordinator compares, which also removes the race between the link's read and its commit. Such offsets take twice the memory until the link is deleted |

## Measurements

[Performance](../docs/performance.md#links) has the method. The machine's load average was near 100 on the last run, and the rates of three runs were 128, 137, 129; 86, 102, 128; and 71, 79, 119 MB/s.
The third run added the pause between small fetches; the runs did not alternate, so its cost is unknown. The CPU time of the three brokers for 1 GB, in the best copy of the second run:

| Threads | Seconds |
|---|---|
| Compression and writes of large batches | 6.2 |
| Shards: appends and replication | 5.7 |
| JIT compiler | 4.8 |
| Virtual threads: store calls | 2.6 |
| **The link's fetch and conversion** | **1.6** |
| Tail objects and uploads | 1.2 |
| Others, and threads that had ended | 4.0 |

### The limit, and what the link can gain

Three copies of 1 GB a run, after two for warm-up, on six CPUs at a load average of 75 to 150. The runs were old, new, old:

| | MB per CPU second of all brokers | Seconds of the link's thread |
|---|---|---|
| The conversion copies each batch | 45, 53, 53; 43, 54, 49 | 1.04, 0.86, 1.08; 1.30, 0.92, 1.15 |
| It appends slices of the fetched bytes | 52, 52, 56 | 0.95, 0.94, 0.80 |

The difference is within the noise. By itself, in three alternating runs, the conversion of batches of 64 KB fell from between 0.095 and 0.170 s per GB to between 0.044 and 0.061, and from one allocated byte per byte to none.
A later run of the whole `benchmarks/links/measure`, with one copy for warm-up and at half the rate on the busy machine, had 29, 37 and 45 MB per CPU second, and a p99 of 69 ms beside the limited copy against 17 alone.
It promoted and reversed 3,000 partitions in 4.0 s each.

| Of 19 s for 1 GB | Seconds | Limit, estimated from one broker's `perf` profile |
|---|---|---|
| Shards and writers of large batches | 8.3 | 2.8 s for zstd, once; about 1.7 s to replicate and write 0.6 GB three times |
| JIT compiler | 4 | None in a long copy |
| Tail objects, uploads and others | 5.8 | About 0.5 s to send 0.6 GB twice |
| The link | 0.9 | 0.5 s: the socket, one copy to the heap, and two checksums |

So the limit is about 5.5 s, or 180 MB per CPU second, and **the target of 100 is missed by a factor of two**. A link without any cost would reach 55. Before the slices, nearly half of its thread's samples were the kernel's zeroing of new pages.
The rest needs a cheaper write path, or an import that writes segment objects without replicas. That would need a second way to commit segments and their transaction footers, and was not tried.

## Mistakes

- The first version used one client id for both clusters, so a Tierlog source refused the group offsets of a reversal.
- Imported transactions stayed open after `link delete` in a cluster that had never had a group, because no coordinator existed to abort them.
- An independent tester (a model) found by reading that a reversal counted from the current log start offset, which an undelete lowers. After a failover it would have omitted records. The start offsets are now stored.

## Independent test

An independent tester (a model) read the code, and ran links from Kafka 4.4 on unchanged processes. Each find occurred twice.

| Trial | Result |
|---|---|
| Deletion of a topic during its reversal | It succeeded, and `link reverse` then reported success for the other topics. A hold refused the same deletion. Fixed: so does a reversal |
| `security.protocol` with a leading space, through the operator API | Kafka's client trims it and the validation did not, so any login module and text passed, and the error quoted a token of `sasl.jaas.config`. Fixed |
| A group reset from 15 to 3 in either cluster, then `link create --replace` and a promotion | The offset was 15; without the replacement, 3. The applied offsets are only in memory, and the fallback takes the higher offset. [Fixed](bugs/link-undoes-group-reset.md) |
| A group that advanced from 15 to 20 in the source after the promotion, then a reversal | It returned to 15. [Fixed](bugs/reversal-rewinds-group.md) |
| Loss of every broker's disk during a reversal, with 5 records that the bucket lacked, then 8 new records | With `remote.ack.enable=false` the source had the 5 lost ones and only the last 3 new ones. With the default, or without unstored records, the clusters were equal. [Fixed](bugs/reversal-omits-records.md) |

These showed no fault: a hold on a linked topic; deletion and a new copy, with `topic undelete --as` of the old one; compaction in Tierlog of imported committed and aborted transactions;
a reader under both isolation levels, with a log that starts inside a transaction and an open one; and every link request by a user without permissions.
The password was in no log, audit entry, DescribeConfigs response or output of `status` and `link status`; of the cluster's files, only the metadata had it. The status page was not tried.
