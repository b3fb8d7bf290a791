# A generated member id unloaded all groups of its partition

**Found by** an independent tester (a model) of the guards and limits.

**How it showed.** A `client.id` or `group.instance.id` with a supplementary character at index 254 caused 582 reloads in 30 s. More than half
of another group's commits failed meanwhile.

**Cause.** The member id's prefix was cut inside the surrogate pair. Smile cannot encode half of one, and a failed write discards the partition's state.

**Fix.** Ids are cut at a code point. The coordinator cuts no other string, and Kafka's decoder replaces invalid UTF-8, so no request brings such a half.

**Test.** `CoordinatorMemoryTest.acceptsIdWithSurrogatePairAtPrefixLimit`. **Cost.** None.
