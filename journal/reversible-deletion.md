# Reversible deletion, holds and erasure

With 0.1.0, `retention.ms` set too low and corrected 4 s later left 0 of 120,000 records, and a deleted topic left the bucket in 12 s.
The opposite fault existed too: deleted records were still in the WAL of an idle shard after 32 minutes and a restart.

## Where a pending deletion is stored

| Option | Outcome |
|---|---|
| A delay in the deletion queue | Rejected. The chain loses its entries, epochs and gaps, which an undelete would have to rebuild, and local-only records would be skipped |
| A second, visible start offset above `logStartOffset` | Rejected. Every read path would change, and one omission serves a deleted record |
| Hidden ranges below `logStartOffset` | Chosen. Only the code that drops data changes: it uses `getRetainedStartOffset` |

Kafka Streams calls DeleteRecords every 30 s, which would be 2,880 ranges per partition and day. Requests within a sixteenth of the delay
share a range, so a partition has about 17.

A lowered retention is not one request: leaders expire segments one by one. The topic therefore keeps its previous limits for the delay, and
the controller evaluates each expiry against both. What the previous limits expire too is routine and is removed, with the hidden records
below it; the rest is hidden. An undelete must restore the limits, or the leader hides the records again at once.

## Deleted topics keep their replicas

Local-only records need a leader that uploads them, and elections if it fails. So a deleted topic stays among the image's topics, under a
name that no client can use. A second phase that drops the replicas after the upload would free the partition limit. It was not built: an undelete
would race with brokers that discard logs of the same topic id, and would need a new placement. The cost is that client-facing code must ask for visible topics.

## Erasure

| Option | Outcome |
|---|---|
| Erase the WAL after each deletion | Rejected. In a large cluster something expires all the time, and storage does not know what a WAL range holds |
| Continue in a new sparse file, and delete the old ones | Rejected. Replay would need a record for the jump, and writes into sparse files need file system commits |
| Overwrite what is still there 30 to 60 s after its checkpoint | Chosen. A busy WAL has reused those files, so it writes nothing. Ranges are read first, so sparse files stay sparse |

The first version had a permanent timer, and failed the test that an idle shard causes no events. Checkpoints now start the timer.
Cutting every reused segment file after a minute would end the gain of reuse, since a 256 MiB segment takes minutes to fill. Only
files that are hardly written are cut, and a purge cuts all.

The size of a reused file's old end was only in memory. A segment that was open during a restart therefore kept deleted records, even through
a purge. Start-up now treats whatever follows the next write position of an open segment as such an end. Storing the size in the checkpoint would have needed a new format.

## Findings of the simulator and the history check

| Finding | Cause |
|---|---|
| A removal within the delay on a compacted topic | The check: it counted produced bytes against `retention.bytes`, but compaction can enlarge a partition. Both retention checks now share one predicate |
| `broker drain` retried until its timeout | It started moves under the topic's name at planning time, which a deletion or an undelete changes |

Of 6,400 default seeds with the new faults, three failed, all under `FULL_DISKS`. Of 2,000 seeds in which they were half of all faults, and half of which had a `restore`, two failed:
an answer that was in flight during the restore misled the check of the earliest offset, and a retried batch inside a gap was acknowledged as a duplicate. None removed a held or hidden record.

## Cost of the status page and of scrapes

The goal was no change of live p99 with 3,000 partitions and 500 groups. It is missed. The method is in [monitoring](../docs/monitoring.md#cost); each run was ended
before the generator's final comparison of digests.

| Variant | p99 in ms, unobserved and then observed |
|---|---|
| 10,000 records/s, with a saturated generator | 116, 150 |
| 3,000 records/s | 61, 75; 60, 69 |
| 3,000 records/s; JSON conversion and lag sums on background threads | 61, 82; 48, 52; 52, 65 |

The guess that the HTTP thread takes the shard's CPU time was wrong or incomplete: the lower priority gained nothing. The commit "Convert status documents on a
background thread" has that conversion, and the next one removes it. Sampling the lag of 1.5 million offsets does not show in p99. Scrapes (55 KB) and the page (1.7 MB, from a description of
every replica on every broker) were not measured apart. The next thing to try is a smaller document: only the leaders' replicas, and only the rows that the page shows.

**Profile.** One document of 1.6 MB costs the serving broker 42 ms on its HTTP thread, 10 ms on its shard and 35 ms of compilation, and each other broker 7, 8 and 30 ms. A scrape takes 14 to 17 ms of the HTTP thread.
**Floor.** Work stays outside the 99th percentile only if it delays the shard for less than 1% of the time, which is 20 ms for each poll of 2 s. The shard's own part is below that; the rest needs a free CPU.

**Fewer documents** (05f0ecdb, removed by e23577a4): viewers share one for 3 ms per partition, so for 9 s instead of 1 s. Two clusters ran at the same time on separate CPUs of one machine, with two CPUs for each broker and no tunneled network.

| Variant | p99 in ms, unobserved and then observed |
|---|---|
| 1 s | 79, 62; 50, 53; 922, 199 |
| 9 s | 88, 61; 54, 55; 885, 200 |

The machine's noise moved both clusters alike, and hides any effect of being observed; the third pair is disturbed. But a fifth of the documents gave the same p99 within 3 ms in all three observed periods, so the staler page was removed.
