# Eviction forgot which objects were damaged after a restart

**Found by** an independent tester (a model) of the remote tier.

**How it showed.** The leader kept the segment of a missing object beyond local retention, and deleted it at a graceful restart. Followers deleted theirs on
time. None of 300 records was readable from the start.

**Cause.** Damage was known only to the memory of the process that had found it.

**Fix.** The scrubber reports each result that changes `RemoteLog.damagedRanges`, which is in the metadata log and in snapshots. Every replica keeps the
segments in those ranges. The leader checks them again at each check delay, and withdraws those that are intact. Where a segment has to leave its log (lack of
space, damage of a later local segment, compaction, a follower's reset, a reassignment), it is first copied to `retained/`, and `partition export` prints it.
Keeping it in the log under pressure was rejected: eviction removes only a prefix, so one missing object would stop the writes of the whole broker.

**Test.** `ScrubberTest.keepsTheLocalCopiesOfMissingObjectsUntilTheyReturn` and `retainsTheLastCopyBeforeItEvictsALaterDamagedSegment`, and
`DiskPressureTest.retainsTheLastCopyOfAMissingObjectBeforeAnEarlyEviction`, failed before the fix.

**Cost.** All replicas keep the segment and its successors. Files in `retained/` are uncompressed and count against the capacity until the operator deletes
them, also if only the responses were corrupt.

**What remains.** With `scrub.bytes.per.second=0` nothing is recorded. A segment in `retained/` is not served at its offsets.
