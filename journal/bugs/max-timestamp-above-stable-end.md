# A `read_committed` query for the highest timestamp found no record

**Found by** an independent tester (a model), who wrote a replacement for a test of searches by time that had been deleted with the witnessed offset.

**How it showed.** ListOffsets for the highest timestamp with `read_committed` answered -1 while the newest record was committed but not in the bucket, although earlier records were stable. No transaction was involved.

**Cause.** The search ran up to the visible end, and a result above the stable end was then dropped. That is right for a search for the first match, but the maximum of a range is not that of its prefix.
Before reads passed the stored end, only an open transaction separated the two limits.

**Fix.** The search ends at the read limit of the request's isolation level.

**Test.** `ReadAheadTest.findsAnUnstoredRecordByTimeOnlyForUncommittedReads` fails without the fix.
