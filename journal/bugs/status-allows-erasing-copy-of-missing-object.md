# `status` allowed the erasure of the last copy of a missing object

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** One object was missing. `status` allowed an empty directory for each replica in turn, after which 100 records were neither readable nor exportable.

**Cause.** A rebuilt replica copies no uploaded segment, and the advice ignored the damage that the metadata records.

**Fix.** The description of a partition has its `damagedRanges`, and no erasure is allowed while one exists. While a partition has a gap, the advice says that the disk may have the only copy of the gap's records.

**Test.** `ClusterStatusTest.allowsNoEmptyBrokerDirectoryWhileTheMetadataRecordsDamage` and `namesTheRetainedCopiesOfABrokerWhileAPartitionHasAGap` failed before the fix.

**Cost.** None.

**What remains.** `status` cannot know of damage that no read has found yet.
