# `partition export` printed records twice

- **Found by** an independent tester (a model) of the operator's tools.
- **How it showed.** After a recovery with `--skip-unreadable` and the return of a disk, the export had 39 lines for 20 records.
- **Cause.** It removed repetitions only among files with the same name. Retained tail blocks and the segment of the late disk have different start offsets.
- **Fix.** `VisitedBatches` identifies a batch by its leader epoch and offset, across all files.
- **Test.** `RecoveryCommandIssuesTest.exportsOnlyCommittedRecords` now adds an overlapping file, and failed before the fix.
- **Cost.** None.
