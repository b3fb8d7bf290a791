# Pruning deleted verified snapshots and kept unverified ones

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Two read-backs of a metadata snapshot failed. The next success deleted every earlier verified snapshot, and the controller then logged one of them as
damaged or missing. Nothing was lost, but only one snapshot in the bucket was known to be intact.

**Cause.** Pruning kept the three newest keys, whether or not they had been read back.

**Fix.** It never deletes the two latest snapshots that this leadership has verified.

**Test.** `BucketJobsTest.prunesNoVerifiedSnapshotInFavorOfUnverifiedOnes` failed before the fix. The tester's script now passes.

**What remains.** A restore tries only the two newest keys. If both are damaged it stops, and the operator must delete them to use the verified one.
