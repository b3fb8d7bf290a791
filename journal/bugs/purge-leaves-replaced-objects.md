# A purge left the objects that were replaced after a restore

- **Found by** an independent tester (a model) of the fix for [a damaged segment at a restore](recovery-deletes-copies-of-damaged-segment.md). It is a regression of that fix.
- **How it shows.** After such a restore, the topic is deleted and purged. The damaged object and its successors stay in the bucket, where `verify` lists them as unknown. After a second restore and a recovery, a topic `restored-TOPIC_ID` served 300 of the purged records.
- **Cause.** A new upload replaces a detached segment, whose entry is then dropped without a deletion.
- **Fix.** Every detached segment gets a [deferred deletion](../deletion-queue.md#deferred-deletions), which is cancelled if it joins the chain. That also covers the second copy of a segment that was uploaded twice.
- **Test.** `DamagedSegmentRestoreTest.purgesTheReplacedObjects` was an expected failure.
- **Second find.** A review (by a model) showed two kinds of object that the fix never deleted: one without a readable footer, whose end offset was infinite, and any in a topic that is only compacted, whose log start never moves.
  The first now ends with its leader epoch at the latest, and is deleted with its first record. Both are deleted when compaction rewrites their offsets. Neither rule applies while a gap, a placeholder or damage lies within the object, which may then be the only copy.
  `DeferredDeletionTest` has the cases. No released log has a deferred deletion, so the rules could go into the application of the existing records.
- **What remains.** Objects that a restore by 0.2.0 has dropped stay unknown.
