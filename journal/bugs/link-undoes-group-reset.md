# A link undid the reset of a group

**Found by** an independent tester (a model) of links.

**How it showed.** A group's offset was lowered from 15 to 3 in either cluster. After `link create --replace` or a restart of the coordinating broker, Tierlog had 15, so the group skipped what it should read again.

**Cause.** The link kept the offsets that it had applied in memory. Without them it could not tell which cluster had changed, and took the higher offset.

**Fix.** The link sends all offsets, and the group coordinator commits those that differ from the last ones that it has stored. [Links](../links.md#group-offsets) has the other options.

**Test.** `LinkTest.copiesOnlyChangedGroupOffsetsInBothDirections` fails without the fix. `ImportedOffsetTest` covers each combination of changes across a failover, and a checkpoint.
