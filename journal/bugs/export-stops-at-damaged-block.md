# `partition export` omitted the intact records after a damaged block

**Found by** an independent tester (a model) of the fixes.

**How it showed.** After one flipped bit in the last replica and a recovery, 892 intact records were in `retained/`, and none was exported.

**Cause.** A retained copy has zeros in the place of a damaged compressed block, and the command stopped at the first invalid batch length.

**Fix.** `RetainedBatches` searches for the next batch with a valid checksum, the segment's epoch and a later offset. The last two conditions exclude a batch that is the value of a record.

**Test.** `IncompleteRecoveryTest.exportsTheRecordsAfterADamagedBlock` fails with the fix reverted. `RetainedBatchesTest` covers a batch inside a value.

**Cost.** None.
