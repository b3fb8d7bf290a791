# Blocks, footers and deletion state

Compressed local segments, the tail in the bucket, compaction, transactions and reversible deletion all change what is stored.
Designed one at a time, they would give five block formats and five rules for when a record may be removed. This entry fixes
what they share. It was written before their code, so it has no measurements; each feature has its own entry.

## Blocks

There is one unit of stored batches, the **block** (`StoredBlock`, `BlockCodec`): whole batches, the stored size, the
uncompressed size, a codec and a CRC32C. Chunks of segment objects, of compacted objects and of local segments, and the entries
of tail objects, are blocks. A block can therefore move between them without being compressed again. The identity of a segment
(offsets, `sizeBytes`, checksum) refers to uncompressed batches, so replicas may cut blocks differently.

## Footers

| Container | Index | Beside the index |
|---|---|---|
| Segment object, `.segment` | `Chunk` entries | Producer state. Version 2 adds the transactions aborted in it and those open at its end |
| Compacted object, own suffix | The same footer and reader | Its chunks tile an offset range; it has no open transaction |
| Local segment | Its own footer, because it is truncated and repaired | Replication state |
| Tail object | Its own envelope: ranges of many partitions | Epoch markers and segment starts. It is replayed, never served |

Version 1 footers stay readable, and mean "no transactions".

## Deletion state

- `RemoteLog.logStartOffset` stays the earliest **visible** offset, so no read path changes. What an undelete can bring back lies below it, in the chain.
- A deleted topic is hidden in the image until its delay ends. The deletion queue has no delays, because a restore may not have it.
- One function of the image gives the offset below which a partition's records may be removed, from holds and pending undeletes.
  The controller checks every removal against it: retention, compaction, DeleteRecords and topic deletion.
- A tail object is trimmed when its records are in committed segments or are removed, not when they are only hidden.

## Rejected

- One footer for local files and objects: a local segment is cut inside a chunk by truncation, and an object is immutable.
- Transaction state inside the producer snapshot alone: a cold `read_committed` fetch would download producer state that it does not need.
