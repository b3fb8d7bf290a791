# After a restore, the coordinator dropped the offsets and markers of a late topic

**Found by** an independent tester (a model) of the operator's tools. A topic was created after the last snapshot, and its brokers started after the coordinator's. Its
group offsets were gone, and a committed transaction was aborted in it.

**Cause.** The coordinator took a topic that the metadata lacks for a purged one.

**Fix.** `MetadataImage.isAbsenceFinal`: between a restore and `enable-deletion`, only a topic that the restored metadata has had counts as purged.

**Test.** `LateTopicTest`.

**Cost.** If such a topic never returns, a producer with a pending marker for it waits until `enable-deletion`.

**Remains.** A broker that first starts after `enable-deletion` brings its topic back without that state.
