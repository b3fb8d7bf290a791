# `status` allowed the erasure of a late broker, and of the source of a repair

**Found by** an independent tester (a model) of the fixes.

**How it showed.** After a restore, `status` allowed empty directories for the only two brokers of a topic that the snapshot lacked. In another run it allowed them for both followers while it reported the leader's segment as damaged. Following it lost 100 and 2 acknowledged records.

**Cause.** The advice saw only the partitions in the metadata, and only the damage of objects.

**Fix.** It allows no erasure of a broker that has not started since a restore, and none while any broker has a damaged segment.

**Test.** `StatusAdviceTest.allowsNoEmptyDirectoryForABrokerThatHasNotStartedSinceARestore` and `ClusterStatusTest.allowsNoEmptyBrokerDirectoryWhileASegmentIsDamaged` failed before the fix.

**Cost.** None.
