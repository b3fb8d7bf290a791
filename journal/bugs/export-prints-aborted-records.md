# `partition export` printed aborted records and markers

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** An export of one aborted and one committed transaction had the aborted records and two lines of NUL bytes.

**Cause.** `ExportCommand` printed every batch.

**Fix.** A first pass matches each transactional batch with the next marker of its producer, within contiguous offsets. Markers and aborted batches are omitted. A batch without a marker is printed with a warning that names its offsets, because it may be the last copy of committed records.

**Test.** `RecoveryCommandIssuesTest.exportsOnlyCommittedRecords` failed before the fix. `TransactionOutcomesTest` covers interleaved producers and holes.

**Cost.** Each copy is downloaded twice.
