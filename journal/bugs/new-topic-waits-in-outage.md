# Writes to a topic that was created in a store outage waited for their timeout

- **Found by** an independent tester (a model) of clients and connectors.
- **How it showed.** Each attempt waited 30 s instead of 5 s, and each retry was appended again.
- **Cause.** Its records wait for a metadata snapshot before their upload. The uploader had nothing to write, and so reported no stall.
- **Fix.** A wait of 5 s for that snapshot counts as a stall of the partition, until the snapshot is stored.
- **Test.** `InterruptedWriteTest.refusesWritesToATopicThatWasCreatedDuringAStoreOutage` failed before the fix.
- **Cost.** A new leader that awaits the confirmation of a snapshot for other reasons, such as a lost quorum, also refuses after 5 s.

The first version of this fix had [a regression](new-topic-duplicates-on-slow-store.md), whose fix changed the rule.
