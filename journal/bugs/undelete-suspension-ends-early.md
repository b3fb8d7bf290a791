# Two changes of settings destroyed the records of an undeleted topic

**Found by** an independent tester (a model) of the operator's tools, who tried the suspension of expiry after an undelete. A generous `retention.bytes`, or a `deletion.delay.ms` that was lowered
since the deletion, removed every record for good.

**Cause.** Lowering either limit ended the suspension, after which the expiry counted as routine. And the time of the deletion was derived from the current delay.

**Fix.** Only a lowered `retention.ms` overrides the suspension, and what it expires meanwhile is hidden. A deletion records its time.

**Test.** Three cases of `PendingDeletionTest`. **Cost.** One more metadata record per deletion.
