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

## Measurements

**Separate machines** (d862b220; figures in `docs/sizing.md`). The first replacement brokers had new addresses; the second loss took the controllers too, and needed `restore`.
Both times the producers kept running, about 15,000 records of each topic were acknowledged after the recovery, and no record was read twice or at another offset.
The oldest lost record was only 0.15 and 0.29 s old. That is probably luck or a side effect of the remote topic, whose PUTs also carry the blocks that were already
collected; a cluster without such a topic should lose up to about 1.2 s, which is what its recovery point reaches below. With default client settings the
producers needed over four minutes to find the new brokers, presumably `metadata.recovery.rebootstrap.trigger.ms`; with 5 s for it the second run ended within two.
The embedded store could not be used: it answered 403 to requests that named another host than loopback.

**A store outage of ten minutes**, on real processes (a86220e1; three brokers, 1,000 records/s, 12 partitions, `segment.ms=120000`, a shared machine). The recovery point rose to 607 s,
was 0.9 s at 3.4 s after the store's return, and stayed below 1.3 s. Two minutes after the last write no tail object remained, and `verify` found no unknown object.

**CPU time** (9dcccc0c against 4da3a2b0 with the polling fix; one ladder each on a quiet machine, 8 MiB segments). The tail threads took 0.32 cores at 85,000 records/s of
`fleet` and 0.33 at 110,000 of `gateway`, where the brokers used 2.75 cores instead of 2.42 (+14%), with the same range of p99. The disk stalled both versions, so no highest
rate could be compared, and the target of at most 10% is not shown. Since d24b4a4b large writes reuse their segment blocks; that was not measured by itself.

## Copying the blocks of small writes

### Flushes before each collection (rejected)

The leader compresses small writes twice, for the segment and for the tail object. The second pass takes 0.6 of 4.5 cores at 180,000 `gateway` records/s. In 29693c08, removed by c0de832f,
three of four collections took only flushed batches. The fourth flushed each partition with 128 KiB of new batches, three at a time and for at most 200 ms, and copied the blocks.

Both variants alternated in one cluster on the quiet machine, in steps of three 3 s windows; the table has each step's middle p99. The run was verified.

| Records/s | p99, ms: compress again | Copy | Cores: compress again | Copy | Share still compressed twice |
|---|---|---|---|---|---|
| gateway, 145,000 | 209 | 24 | 4.53 | 3.87 | 0 |
| 180,000 | 75, 91, 86 | 1,950, 631, 319 | 4.41 to 4.47 | 4.02 to 4.35 | 0.24 |
| 205,000 | 3,768, 1,393 | 49, 2,408 | 4.37, 4.76 | 4.28, 4.41 | 0.27 |
| 230,000 | 2,212 | 5,112 | 4.70 | 4.48 | 0.40 |
| fleet, 95,000 | 146 | 42 | 5.34 | 5.29 | 0.55 |
| 110,000 | 2,294, 5,079, 1,188 | 1,278, 729, 362 | 5.40 to 5.55 | 5.44 to 5.55 | 0.43 to 0.57 |
| 125,000 | 2,408 | 283 | 5.62 | 5.64 | 0.53 |

The first step of each workload that compressed again came 50 s into the run, when the first segments upload. Copying saves about 5% of gateway's CPU time and helps fleet, but it lost all three pairs at 180,000. The sampled recovery point
rose from a typical 1.0 to 1.4 s to 1.4 to 1.9 s, and the design takes about 200 lines. The guess was that the flushes would fit into 200 ms; the share that was still compressed twice suggests that they do not. They also send a
second's blocks to the followers at once, in front of live batches, which probably explains the p99.

### Waiting for the next full block (kept)

A leader now flushes a log whenever its batches nearly fill whole blocks, which spreads the flushes evenly. If the last two were less than 750 ms apart, a collection stops at the end of the last block, for at most 750 ms.
That would add up to 750 ms to the recovery point, so the broker then writes every 500 ms. Both apply only above 16 MiB/s: a second PUT costs $13 a month, and below that rate it would save under 0.06 cores.

Variants alternated as in [thread layout](thread-layout.md#method). Medians of three brokers' cores; the recovery point is the largest of the three, sampled after each step.

| | Tail encoder | Segment writes | Recovery point, s |
|---|---|---|---|
| Gateway, 100,000 records/s: compress again; copy | 0.40; 0.05 | 0.60; 0.66 | 1.0; 1.5 |
| Gateway, 140,000 | 0.56; 0.13 | 0.94; 0.88 | 1.0; 1.3 |
| Fleet, 70,000 | 0.26; 0.16 | 0.40; 0.48 | 1.1; 1.4 |

So gateway saves 7 to 11% of its CPU time, and **the recovery point of a busy broker is 0.3 to 0.5 s longer**, within the promised 2 s. Fleet gains little at that rate, at which half of its partitions take longer than 750 ms to fill a block.

## Incompressible records

The tail encoder tried zstd on every block. It now stores a block uncompressed if the log's last segment block was. With `gateway --incompressible` at 45,000 records/s on a shared machine, it took 0.20 and 0.21 cores before, and under 3% of 3.3 to 3.5 cores in three runs after.
The only undisturbed pair had 3.55 against 3.47 cores in all, and a p99 of 16 against 15 ms. The other two runs with the change lost 10 CPUs to the host, and had a p99 of 0.8 and 4.3 s.

0.1.0 took 2.4 and 2.7 cores, so [the gap](other-inputs.md) remains. The S3 client has 0.22 to 0.37 cores, on threads with the priority of a shard, and segment writes 0.23 instead of 0.11.
Not tried: a lower priority for PUTs, and a tail object that is sent from its blocks instead of one large buffer.
