# Tail objects

**Problem.** On 0.1.0, erasing every broker after 30 s of load lost 37,942 of 37,942 acknowledged records, because only closed segments were uploaded.

Each broker process now writes one stream of objects with sequential keys and one unconfirmed key. The choices below follow from calculation; the
alternatives were not built.

| Question | Choice | Rejected |
|---|---|---|
| Who knows what a stream holds? | Every object lists the extents of the whole stream, and the seal copies them into the metadata. Elections, recoveries and trims are then decisions without I/O | Reading every index: 40,000 GETs before an election with 45 brokers |
| When is a tail replayed? | Only in `partition recover`. An election only compares logs with the sealed end | Electing a replayed log: consumers may have read further, so offsets could be reused |
| Where does a new leader start? | At the confirmed end that its predecessor reported about a second earlier | The remote end offset: up to 256 MiB again for each partition |
| Which streams does a recovery seal? | Those registered before the partition lost its leader | All, for each of 3,000 partitions anew |
| What happens to a large backlog? | The segment closes, and the cursor follows the remote end offset | Skipping ahead: it leaves a hole |
| What limits the age of tail objects? | Segments close after 30 minutes; a stream without a trim for an hour is replaced | Copying an idle partition's records forward |
| How does a transaction's decision reach the bucket? | In a tail object. `__consumer_offsets` therefore also reads the tail before an election from log reports | A flush, as at first: one segment for each decision |
| What if the store ignores `If-None-Match`? | A broker proves the feature with two PUTs before its first remote acknowledgement, and refuses such writes otherwise | Only the bucket check's warning: a seal could overwrite an acknowledged object. Stopping the broker: 0.1.0 ran on such stores |

**The limit of 30 minutes** changes one statement of 0.1.0's sizing page, that a segment closes at `segment.bytes` or `segment.ms`: a quiet partition with a longer
`segment.ms` now makes more objects, at most 48 a day. No guarantee depended on it, and Kafka too defines the setting as an upper bound. Without the limit, one
partition with `segment.ms` of a week keeps every other topic's records in the bucket for a week, whatever their retention.

## What failed

- Four simulated scenarios and seven system tests of lost tails failed or would have, because their records now survived. They refuse tail objects first, except
  `IsolatedReplicasTest`, which now expects the replayed record in the log and only the one after the seal in the export.
- **A wrong acknowledgement**, in 1 of 3,200 seeds. Segments upload in parallel, so a later one can survive while an earlier one is lost. Its footer has the producer
  state of both, and the retry of a lost batch was answered as a duplicate, with an offset inside the gap. The model cannot show this: it has no producers. The retry now
  gets `OUT_OF_ORDER_SEQUENCE_NUMBER`. A retry that five later batches have overtaken has no known offset, and remains a documented limit.
  Once retention has passed such a gap, the metadata forgets it and the retry succeeds again. No reader can tell that from an expired record, so the simulator accepts it.
- **A replay that never ended**, in about 1 of 1,000 seeds: the tail was larger than the recovering broker's free space, and uploads began only after the replay. They now
  begin when the replay finds the disk full, and no sooner, because disk pressure closes segments at offsets where no other replica has a boundary.
- The first version of the conditional write check waited for each response. One PUT that hung then delayed every remote acknowledgement of the broker; it is hedged now.
- The history check at first reported 11 early acknowledgements that were none. Consumers had read these records, the producers had got no answer, and their retries
  were acknowledged after the recovery, at new offsets. It now counts only an acknowledgement of the lost offset.
- Copying a collection in chained event loop tasks did not yield to the sockets, because Netty checks its quantum only every 64 tasks. Timers do.
