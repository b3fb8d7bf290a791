# After a recovery had skipped a tail object, no purge completed

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The purge of an unrelated topic timed out after 60 s, and `verify` kept failing after a `flush`.

**Cause.** A stream with records inside a gap is kept until the gap expires, and every purge waits for all earlier streams. No command could read those records.

**Fix.** With `--skip-unreadable`, the recovering broker copies the readable records after the unreadable object to `retained/`, where `partition export` reads
them. The controller then removes the partition's extents from the sealed streams, which are deleted once no other partition needs them.

**Test.** `SimulatedTailTest.startsTheGapAtADamagedObjectAndKeepsItsSuccessors` required the objects to stay in the bucket. It now requires their deletion and a
copy of the successors' records on a disk, and failed before the fix.

**Cost.** The given-up records have one copy, on a broker's disk.

**What remains.** A stream that overlaps a hole below a surviving segment is still kept until that gap expires, and purges wait for it.

The tester's script stops at the new refusal, so it was rerun with a second command that has `--skip-unreadable`; the purge and `verify` then exit with 0.

**Partly undone.** An independent tester (a model) of the fixes corrupted GET responses during `--skip-unreadable`. Five intact objects then counted as copied, and were deleted.
That loss is worse than a waiting purge, so the streams stay until the gap expires. The copies for `partition export` remain.

**Second fix.** The cluster cannot tell a lost object from a store that fails for a while, so it releases nothing by itself. The purge names the partition whose gap keeps the streams, and
`partition discard --tail-objects` shows their offsets and releases them after `--accept-data-loss`. That covers holes too, although their records are not exportable.
`DiscardedObjectTest.deletesSkippedTailObjectsOnlyAfterTheirDiscard` shows that the objects stay without the request, and are deleted with it. The tester's script was rerun with that command added.
