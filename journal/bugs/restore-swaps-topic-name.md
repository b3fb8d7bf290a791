# After a restore, the name of a re-created topic served the deleted one

- **Found by** an independent tester (a model) of the operator's tools.
- **How it showed.** During a store outage a topic was deleted and created again on other brokers. After a restore the old brokers started first. The name then served the 100 deleted
  records, and the current topic became `restored-TOPIC_ID`.
- **Cause.** The adoption of a broker's `assignments` ignored that they had a known topic under another name. That topic was elected, and so counted as in use when its successor arrived.
  A topic that was undeleted under a new name kept its old one in the same way.
- **Fix.** The adoption first hides each topic without an election since the restore whose name has changed, and then gives an undeleted one its new name.
- **Test.** Both tests of `RestoredTopicNameTest` failed before the fix.
- **Cost.** None.
- **What remains.** If every replica of the deleted topic was stopped at the deletion, and all of them start before any broker that knows it, the topic is elected and may get writes. It then keeps the name,
  and its successor is readable as `restored-TOPIC_ID`. Hiding it at that point would remove acknowledged records.
  When those replicas start, their disks and the bucket equal those of a cluster without the deletion, so only a wait for the other brokers can help.
- **A failed attempt** delayed every first election until each broker of the snapshot had registered. `RestoreIssuesTest.givesARecreatedTopicItsNameIfNoReplicaKnowsOfTheDeletion` then passed, but three tests of `SurvivingCopiesTest` failed:
  one broker that does not return keeps every partition of the cluster without a writable leader, also those whose replicas all run. It would also miss brokers that the snapshot lacks. It was undone.
