# In a store outage, `read_committed` waited for records that other replicas had on disk

**Found by** a developer (a model), while writing tests for the known issues.

**How it showed.** A rebuilt replica led during a store outage. It served uploaded records from the disks of its followers, but a `read_committed` consumer stopped before a segment with an aborted transaction.

**Cause.** The aborted transactions below the local log came only from the footers of the objects.

**Fix.** If the store fails, the leader reads the batches from the other replicas up to the marker of each transaction in the response. The local index still has the markers from the start of its own log on.
Asking a follower for its index was rejected: it needs another request type, and the scan uses batches that are verified anyway.

**Test.** `LocalHistoryTest.rebuiltLeaderServesCommittedRecordsDuringAStoreOutage` was an expected failure. `AbortedTransactionScanTest` compares the scan with the index of a log.

**Cost.** While the store fails, such a read fetches its batches twice, and those up to the last marker once.

**What remains.** If a gap lies between the records and the local log, the read waits for the store.

**Expected to fail.** `RemoteReadIssuesTest.answersAReadCommittedFetchBelowAGapDuringAStoreOutage`. It needs an aborted transaction; with a committed one the read succeeds.
