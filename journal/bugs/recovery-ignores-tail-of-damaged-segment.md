# After a lost site, a recovery ignored the tail objects of a damaged segment

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A segment that the snapshot lacked had one damaged byte in its records, and intact tail objects held the same records. `partition recover` did not
replay them, and `enable-deletion` deleted them: 100 of 100 records were lost. With a damaged footer instead, none was.

**Cause.** `restore` committed the damaged segment, so the replay started above it, and its tail objects counted as redundant.

**Fix.** The segment [stays detached](recovery-deletes-copies-of-damaged-segment.md), so the replay starts below it. If it joins the chain nevertheless, the streams from
before the restore are not trimmed while they have records in a damaged range. Later streams are trimmed as before: an extent also covers objects that were deleted
long ago, so any damaged object would have kept streams that cannot repair it.

**Test.** `DamagedSegmentRestoreTest.recoversTheRecordsFromTailObjects` and `keepsTheTailObjectsOfAnEvictedSegmentUntilItIsDiscarded` failed before the fix. The tester's
script now passes.

**Cost.** A longer replay. If a tail object in it is unreadable, the recovery stops until `--skip-unreadable`, also where an intact segment has those records. Kept streams
make every `topic purge` wait until the object is put back, given up or expired.

**A second fix.** If the leader's log starts above the damaged segment, or a hole precedes it, no recovery replays the kept tail objects. The scrubber now takes the batches of the damaged chunks from them, and rewrites the
object if they encode to the committed checksums. `rebuildsAnEvictedSegmentFromTailObjects` failed before. Two designs were rejected, from the code. Forcing a recovery would make an intact partition read-only. Streaming
the whole segment from the tail objects into the upload would hold a scan while it waits for upload memory, and the reverse, which can deadlock.

**What remains.** The chunks are rebuilt on the heap, so a repair ends at 16 MiB of damaged batches. It also needs the object's own footer and producer state.
