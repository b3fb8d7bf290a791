# An independent check of bucket readers and takeovers

An independent tester (a model) read the code, tried the likeliest faults on unchanged processes with the stock Java client, and recorded histories across a takeover.

## The promises

1. A reader of a replica returns no wrong record, skips none, writes nothing, and follows deletions within `metadata.max.age.ms`.
2. A takeover loses at most the offsets that `standby status` lists, and what reached the bucket after the time that it shows.
3. No offset gets two records, `read_committed` returns no aborted record, groups resume, and every torn transaction is reported.
4. Objects, overwrites and deletions that arrive later change no served record, and late records can be exported.
5. The fenced old site acknowledges nothing.

## Findings

All came from reading. Each control lacks only the trigger, and kept the promise.

| Promise | Trigger | Effect | Control | Outcome |
|---|---|---|---|---|
| 3 | Of two compacted objects the first is late, and so is the deletion of its segment, which has an open transaction. The second has dropped the abort marker | `read_committed` returned the aborted record: reads assume that compaction proceeds in offset order | Both arrive | Fixed in `SegmentCover` |
| 3 | A segment is missing for longer than `segment.ms` and 10 s, and its tail objects are deleted | A transaction was visible in one of two partitions, and the report had none | Missing for 5 s | Fixed in `SitePromotion` |
| 2 | A segment acknowledges a record while tail PUTs fail. It is late, and its commit is published only after 60 s | The status showed no loss, and a time 16 s after the acknowledgement | Tail PUTs work | Fixed: a sample also has the index of the last segment commit |
| 2 | A tail object is over 10 minutes late, and its partition is idle | The lag ignored it, and no offset is listed. Shown with a written heartbeat only: the run on processes ended at the tests' limit of 10 minutes | 11 s late, on processes | Fixed: the search starts at the trim |
| 3 | The old site was restored and recovered, and none of that has arrived | Both sites acknowledged offset 2^40 + 1 | It has arrived | Open: `unreplicated-restore` |
| 5 | The old controller cannot read the bucket, and its broker can write there | After the fence, segment commits acknowledged four writes in 4 s, and then none for 20 s | It can read | Open: `fence-without-controller` |

**The cost of the two fixes of the lag.** The time can be 60 s too early after an upload, and `segment.ms` too early while a deletion has overtaken its trim; the segment may then really be late too.
The reader now remembers single keys instead of a prefix, so that its metric recovers after a start. Publishing each segment commit at once would avoid the 60 s, for more increments and snapshots; that was not built.

**The fence.** A seal stops only one of the two paths to the stored end. Closing the other needs a controller that commits no segment without a recent listing of the bucket, which makes uploads depend on that listing. It was not built.

**Without a fault**, in one takeover: a deleted topic and its undelete, a re-created topic with and without its metadata, an unknown topic with group offsets, an added partition, an empty one, DeleteRecords above the kept end, a hold, and a purge in the new site.
The reader's lease, users and ACLs were only read. Links, replica moves during a takeover, upgrades and the way back were not tried.

## Recorded histories

`StandbyHistoryTest` runs an idempotent producer, two transactional ones and a consumer that commits offsets. With three brokers, one is killed and restarted. Then the whole site is killed under load, and the replica is promoted. All queued objects and deletions arrive afterwards,
and the old site is fenced and started. The test checks promises 2 to 5 for every record; none was broken. The runs had six CPUs of an overloaded machine.

| Code | Brokers | Load | Largest delay | Acknowledged | Lost | Lag shown | Transactions | Torn, all reported |
|---|---|---|---|---|---|---|---|---|
| Before the fixes | 3 | 60 s | 15 s | 63,183 | 10,001 | 78 s | 792 | 154 |
| With those of the lag | 1 | 12 s | 2 s | 10,387 | 1,213 | 17 s | 124 | 0 |
| With all | 3 | 75 s | 30 s | 83,196 | 17,921 | 89 s | 1,257 | 158 |
| With all | 3 | 50 s | 5 s | 56,372 | 3,696 | 15 s | 883 | 14 |

The lags of 78 and 89 s are about the length of the load, so the status then bounded the loss only loosely; an overtaken trim would explain them. No fault was planted to test these checks.
