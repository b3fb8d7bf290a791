# An undelete after a re-creation ended a running librdkafka producer

**Found by** an independent tester (a model) of the operator's tools. A topic was deleted, created, deleted, and the first one undeleted. The producer got a fatal sequence error.

**Cause.** Only an undelete under another name started new sequences, but the producer had counted on in the second topic.

**Fix.** A topic that takes the name of a deleted one marks it like a rename. Doing so at every undelete would store a retry twice that spans a plain deletion.

**Test.** `PendingDeletionTest.startsNewSequencesIfAnotherTopicHasHadTheNameSinceTheDeletion`.

**Cost.** Such a creation starts a leader epoch in the deleted topic's partitions. Every creation scans the topics.
