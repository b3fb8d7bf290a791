# After a restore, the coordinator dropped the offsets and markers of a late topic

**Found by** an independent tester (a model) of the operator's tools. A topic was created after the last snapshot, and its brokers started after the coordinator's. Its
group offsets were gone, and a committed transaction was aborted in it.

**Cause.** The coordinator took a topic that the metadata lacks for a purged one.

**Fix.** `MetadataImage.isAbsenceFinal`: between a restore and `enable-deletion`, only a topic that the restored metadata has had counts as purged.

**Test.** `LateTopicTest`.

**Cost.** If such a topic never returns, a producer with a pending marker for it waits until `enable-deletion`.

**After `enable-deletion`.** A broker that first started later still brought its topic back without the offsets. They are now kept for as long as a broker of the snapshot has neither started nor been unregistered
(`MetadataImage.mayRegainTopic`). `RestoreIssuesTest.keepsTheOffsetsOfATopicWhoseBrokersStartAfterDeletionIsEnabled` failed before that. Meanwhile the offsets of topics that were created and purged since the restore keep their memory.

**Remains.** The offsets are still dropped if only brokers that the snapshot lacks know the topic: nothing shows that they exist. A pending marker is dropped at `enable-deletion`, because its producer would otherwise wait for a broker that may never return.

**Expected to fail.** The two `…AfterDeletionIsEnabled` tests of `CoordinatorRestoreIssuesTest`. The offsets are lost only if the coordinator's disks are too, because those list the new brokers.
