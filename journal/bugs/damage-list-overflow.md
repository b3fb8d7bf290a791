# With over 100 damaged objects, last copies were evicted

**Found by** an independent tester (a model) of the remote tier.

**How it showed.** With 160 missing objects, over 3,600 records lost their last copy when local retention passed.

**Cause.** Eviction relied on the list of `StoreHealth`, which drops its oldest entries above 100.

**Fix.** Eviction uses the [ranges in the metadata](eviction-forgets-damaged-objects.md). Adjacent ranges are joined. Above 32 ranges in a partition, the
last ones are joined with the intact offsets between them, so the bound drops no damage.

**Test.** `ScrubberTest.keepsTheLocalCopiesOfMissingObjectsUntilTheyReturn` with 160 objects failed before the fix. `DamagedRangesTest` compares the ranges with
a bit set.

**Cost.** None beyond that of the ranges.

**What remains.** `status` and `tierlog_tiering_damaged_objects` still show at most 100 objects for each broker.
