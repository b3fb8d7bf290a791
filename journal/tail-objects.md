# Tail objects

**Problem.** On 0.1.0, erasing every broker after 30 s of load lost 37,942 of 37,942 acknowledged records, because only closed segments were uploaded.

Each broker process now writes one stream of objects with sequential keys and one unconfirmed key. The choices below follow from calculation; the
alternatives were not built, and the cost in throughput and latency is not measured.

| Question | Choice | Rejected |
|---|---|---|
| Who knows what a stream holds? | Every object lists the extents of the whole stream, and the seal copies them into the metadata. Elections, recoveries and trims are then decisions without I/O | Reading every index: 40,000 GETs before an election with 45 brokers |
| When is a tail replayed? | Only in `partition recover`. An election only compares logs with the sealed end | Electing a replayed log: consumers may have read further, so offsets could be reused |
| Where does a new leader start? | At the confirmed end that its predecessor reported about a second earlier | The remote end offset: up to 256 MiB again for each partition |
| Which streams does a recovery seal? | Those registered before the partition lost its leader | All, for each of 3,000 partitions anew |
| What happens to a large backlog? | The segment closes, and the cursor follows the remote end offset | Skipping ahead: it leaves a hole |
| What limits the age of tail objects? | Segments close after 30 minutes; a stream without a trim for an hour is replaced | Copying an idle partition's records forward |

Four simulated scenarios of lost tails failed with this change, because their records now survived. They refuse tail objects first.
