# A restore rolled groups back, and revived deleted ones

**Found by** two independent testers (models), of the coordinator and of the operator's tools.

**How it showed.** During a store outage, checkpoints superseded segments of `__consumer_offsets`, whose upload was skipped. After a restore with every disk intact, a group's offset went from
5000 to 100, a deleted group returned, and `status` reported a gap that had lost nothing.

**Cause.** A restore and a recovery both forgot where the last checkpoint began. The coordinator then replayed the records before the skipped range. A checkpoint only adds to that state,
so every removal inside the range was undone.

**Fix.** A restore keeps the superseded offset at the end of the last superseded gap. A recovery cannot, because the checkpoint may be lost. So a coordinator whose log has a gap first searches
for the last checkpoint that no gap interrupts, and loads from there.

**Test.** `RestoreIssuesTest.revivesNoDeletedGroup` and `CommittedOffsetTest.revivesNoGroupWhoseDeletionPrecedesAnUploadedCheckpointAfterARecovery`.

**Cost.** A load after a recovery reads the log twice, until the next checkpoint.
