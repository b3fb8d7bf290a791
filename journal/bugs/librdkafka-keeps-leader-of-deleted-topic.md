# After a topic was created again, librdkafka kept the old leader

- **Found by** an independent tester (a model) of the latest fixes. It is no regression of them.
- **How it showed.** The old partition had had a change of leader, and the new one had another leader. A running producer (librdkafka 2.14.1) got `NOT_LEADER_OR_FOLLOWER` for every retry, and its record timed out after 300 s.
  No acknowledged record was lost. Without the earlier change of leader, it continued.
- **Cause.** A new topic's partitions start at leader epoch 0, and the client ignores metadata with a lower epoch than it has cached for that name. Kafka was not compared.
- **The same cause skipped records.** A developer (a model) showed that a running Java consumer kept its position if the new topic had passed it: it checks a position only after a higher leader epoch.
- **Fix.** The partitions of a new topic, and those added later, start above the highest leader epoch of the deleted topics that had its name. Two places treat a generation's first epoch specially, and both only omit a wait for it.
- **Tests.** `LeaderChangeIssuesTest.lowersNoLeaderEpochWhenATopicIsCreatedAgain` and `RecreatedTopicTest.deliversTheFirstRecordOnABroker` were expected failures.
- **Cost.** The first commit of such a partition waits until the controllers have recorded its epoch, as after an election. Each creation of a topic or of partitions visits every topic once more. Neither was timed.
- **What remained.** The metadata had no trace of a purged topic, nor of the former name of an undeleted one. [Retired names](../name-reuse.md) fixed that. An undelete has [its own fix](undeleted-topic-repeats-leader-epoch.md).
  Readers, KafkaJS and librdkafka before 2.1 use no epochs.
