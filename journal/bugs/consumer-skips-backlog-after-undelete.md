# A consumer that started during a deletion skipped its backlog

**Found by** an independent tester (a model) of suspected bugs. A group had committed 40 of 100. A Java consumer with `assign()` that started
between `topic delete` and `topic undelete` received nothing, and committed 100.

**Cause.** OffsetFetch answered an unknown name with "no offset", although the group had one for a deleted topic of that name.

**Fix.** Such a partition gets the retriable `UNSTABLE_OFFSET_COMMIT` until the topic is undeleted, purged or created again. Returning the hidden
offset instead would be wrong if a new topic takes the name.

**Test.** `UndeleteTest.keepsTheBacklogOfAConsumerThatStartsWhileTheTopicIsDeleted`.

**Cost.** The Java consumer fetches its initial offsets in one request, so one that is assigned a deleted topic also waits for its other partitions.
A request with an unknown name scans the topics once per group.
