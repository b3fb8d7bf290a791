# After a re-creation and a purge, librdkafka keeps the old leader

- **Found by** an independent tester (a model) of the clients.
- **How it showed.** A topic was created again, and later purged and created with another leader. The record of a running librdkafka producer timed out, although no partition had had a change of leader. Without the first re-creation it succeeded.
- **Cause.** A regression of [the fix for re-created topics](librdkafka-keeps-leader-of-deleted-topic.md): it starts the second topic at a higher leader epoch, and the third starts at the first epoch again, because a purged topic leaves no trace. Before, only a change of leader gave a higher epoch.
- **Fix.** The metadata keeps the epochs of [retired names](../name-reuse.md).
- **Test.** `LeaderChangeIssuesTest.lowersNoLeaderEpochWhenARecreatedTopicIsPurgedAndCreatedAgain` was an expected failure. It checks the epoch, and runs no client.
