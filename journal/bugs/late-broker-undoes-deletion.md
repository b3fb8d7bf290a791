# A broker that started late after a restore undid a topic's deletion

- **Found by** an independent tester (a model) of the operator's tools.
- **How it showed.** After a restore, `topic delete` succeeded while one broker was stopped. When it started, the topic was visible again with its 100 records, without an audit event.
- **Cause.** The adoption of a broker's `assignments` took any difference in visibility for a change of the earlier generation, as long as the topic had had no election.
  Since deletions are adopted too, an undelete after the restore was undone in the same way.
- **Fix.** The metadata records in which generation an operator has deleted or undeleted such a topic. Assignments of an earlier generation leave its name alone.
- **Test.** `RestoredTopicNameTest.keepsADeletionThatFollowsTheRestore` and `keepsAnUndeleteThatFollowsTheRestore` failed before the fix.
- **Cost.** One metadata record for such a change.
