# The migration omitted a group's position in an empty partition

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** The group skipped 100 of 200 records that were written after the cutover, although `group describe` had shown no lag.

**Cause.** MirrorMaker translates no offset without a copied record, and the command omitted partitions without a commit.

**Fix.** The command lists every partition of the group's topics, and a step of the manual commits the missing positions.

**Test.** `ClientCommandsTest.describesThePartitionsInWhichAGroupHasNoOffset` fails without the fix.

**Cost.** One more request for each topic of the group.
