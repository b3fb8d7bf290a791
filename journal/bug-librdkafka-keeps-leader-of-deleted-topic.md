# After a topic was created again, librdkafka kept the old leader

- **Found by** an independent tester (a model) of the latest fixes. It is no regression of them.
- **How it showed.** The old partition had had a change of leader, and the new one had another leader. A running producer (librdkafka 2.14.1) got `NOT_LEADER_OR_FOLLOWER` for every retry, and its record timed out after 300 s.
  No acknowledged record was lost. Without the earlier change of leader, it continued.
- **Cause.** A new topic's partitions start at leader epoch 0, and the client ignores metadata with a lower epoch than it has cached for that name. Kafka was not compared.
- **Not fixed, and not attempted.** Starting above the predecessor's highest epoch would avoid it, but much code assumes the first epoch. Consumers, and clients after an undelete, may be affected too; that was not run.
- **Test.** `LeaderChangeIssuesTest.lowersNoLeaderEpochWhenATopicIsCreatedAgain` is expected to fail. It checks the epoch, and runs no client.
