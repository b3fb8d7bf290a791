# DeleteRecords raised the latest offset beyond what a skip protects

**Found by** an independent tester (a model) of the write path, from the code.

**How it showed.** In the simulator, during a store outage, `acks=1` writes filled more than the margin of 65,536 offsets, and DeleteRecords removed them all. The earliest and the latest offset were then 66,001.
After a rollback of every disk and a `restore`, the next record got offset 65,537. A consumer that had reset its position to 66,001 would skip the acknowledged records below it. Without the deletion, or without the `restore`, no listed offset was used again.

**Cause.** The log start offset is a lower bound of the read limits, but DeleteRecords compared it only with the high watermark. Only the metadata log had it, and a restore loses that.

**Fix.** DeleteRecords waits until the visible end has reached its offset. So every offset that a client learns has passed the same rule.
In a store outage it still deletes what `read_uncommitted` can read, and times out for more. With `remote.ack.enable=false` it never waits.

**Test.** `SkipInteractionTest.reusesNoListedOffsetAfterADeletionBeyondTheMargin` fails without the fix.
