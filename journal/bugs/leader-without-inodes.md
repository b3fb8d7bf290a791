# A leader without free inodes kept its partitions

**Found by** an independent tester (a model) of replication: writes timed out for the 63 s observed, while `status` counted the partition as healthy.

**Cause.** The creation of a segment file was repeated without limit, and the disk monitor saw only the free bytes.

**Fix.** While any file operation waits for space, the disk reports no usable bytes. The handling of a full volume then applies, also to an exhausted quota.

**Test.** `SpaceReserveTest`. **Cost.** None while no operation fails.
