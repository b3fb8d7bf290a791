# ListOffsets returned offsets that old disks could use again

**Found by** a developer (a model), from the code, after the simulator had rolled back every disk of a topic with `remote.ack.enable` to just before its last commits.

**How it showed.** Without the store and a controller quorum, a leader answered a latest offset, and a search by time, with commits that only the disks had. If every disk then returns with older contents, the latest offset decreases,
and a consumer that has started at the earlier answer skips the records that get those offsets.

**Cause.** The fix for [offsets that a consumer had read](read-offset-is-reused.md) covered fetches only.

**Fix.** These answers wait until the bucket or the metadata log has their offset. Answering the witnessed offset instead was rejected: a new leader can know a lower one than its predecessor.

**Test.** `WitnessedReadTest.listsNoOffsetThatOnlyTheDisksHave` fails without the fix, for both queries.

**Cost.** On a partition with recent commits, such a query takes up to two PUTs longer, or about a second in a store outage. While the store and the quorum are both unavailable, it times out if the partition has had a commit since.
