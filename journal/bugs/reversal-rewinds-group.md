# A reversal rewound a group that had stayed in the source

**Found by** an independent tester (a model) of links.

**How it showed.** A group advanced from 15 to 20 in the source after the promotion. `link reverse` set it to 15.

**Cause.** The reversal copied every offset of Tierlog, also those that only the link had written.

**Fix.** It copies an offset only if it differs from the [imported one](link-undoes-group-reset.md), or if the source has none: Kafka deletes the offsets of a group that has been empty for seven days.

**Test.** `LinkTest.copiesOnlyChangedGroupOffsetsInBothDirections`.
