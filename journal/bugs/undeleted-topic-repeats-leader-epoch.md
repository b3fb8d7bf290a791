# An undeleted topic repeated the leader epochs of its successor

- **Found by** an independent tester (a model) of [the fix for re-created topics](librdkafka-keeps-leader-of-deleted-topic.md). That fix made it happen without a change of leader.
- **How it showed.** A topic was deleted, its name was used for another, that one was deleted, and the first was undeleted. Running Java and librdkafka consumers skipped 30 records, and a librdkafka producer kept the old leader.
- **Cause.** The successor started at the next epoch of the deleted topic, so the undeleted topic returned with an equal or lower one.
- **Fix.** An undelete starts an epoch above those of the deleted topics that had the name.
- **Test.** `LeaderChangeIssuesTest.raisesTheLeaderEpochOfAnUndeletedTopicAboveThatOfItsSuccessor` failed without it.
- **Cost.** Such an undelete starts one more epoch in each partition.
- **What remains.** A partition without a writable leader keeps its epoch, because only an election changes it. That has no test. A purged successor leaves no trace.
