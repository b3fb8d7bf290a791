# Old disks that lacked a recorded checkpoint could lose every offset of a partition

**Found by** an independent tester (a model) of the core.

**How it showed.** The brokers were killed 50 ms after a checkpoint, and returned with disks from just before it. A group had no offset any more, and `status` was healthy.

**Cause.** A coordinator recorded in the metadata that a checkpoint supersedes the earlier records as soon as the disks had it. If they returned without that checkpoint, before the bucket or the metadata had its end, they were elected,
and the load skipped all records below it.

**Fix.** The coordinator records a checkpoint only when the metadata has a committed offset beyond its end, whatever the topics' settings. No shorter log is elected then.

**Test.** `CoordinatorRollbackTest.supersedesRecordsOnlyByACheckpointBelowTheCommittedOffset` fails without the fix. The tester's script stops in its set-up, because the rollback is now noticed; a copy that recovers holds for five partitions.

**Cost.** Superseded records are released up to a second later.
