# A deletion of offsets or of a group was lost with every disk

**Found by** the model that made [offset commits wait for the bucket](offset-commit-less-durable.md), from the code.

**How it showed.** In the simulator, OffsetDelete and DeleteGroups were acknowledged during a store outage. Only the disks had the deletion, so their loss would have brought the offsets back.

**Cause.** Only commits waited for the bucket.

**Fix.** Both answers wait for it if any topic has `remote.ack.enable`. So does `GROUP_ID_NOT_FOUND`, which is what the retry of a deletion gets. The rule does not depend on the group's topics, because a retry no longer finds them.

**Test.** `LostTailIssuesTest.keepsADeletionOfOffsetsAsDurablyAsARecord` fails without the fix, for both requests.

**Cost.** One to two PUTs for each deletion. In an outage it takes effect but gets a retriable error, and a DeleteGroups that outlasts the outage ends with `GROUP_ID_NOT_FOUND`.
