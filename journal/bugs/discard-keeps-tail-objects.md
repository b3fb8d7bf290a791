# After `partition discard`, tail objects were no longer deleted

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After the discard of an old object of a busy partition, the tail objects grew from 105 to 2,137, and the purge of another topic did not return.

**Cause.** A stream is kept while one of its extents overlaps a gap, for the records that a recovery has skipped. Under continuous writes an extent keeps its first offset, so it overlapped the discarded range too.

**Fix.** A discarded range keeps no stream. A recovery seals the streams before it records a gap, so the writer and the seal ignore every gap that exists by then, and a discard removes its range from the sealed extents.

**Test.** `DiscardedObjectTest.keepsNoTailObjectForADiscardedSegment`, with the seal before and after the discard. Both failed without the fix.

**Cost.** None.
