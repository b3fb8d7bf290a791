# A transaction committed without its offsets after a checkpoint

**Found by** two independent testers (models), of the coordinator and of client histories.

**How it showed.** Every disk was lost after `sendOffsetsToTransaction`. After the recovery, the group's partition wrote a checkpoint, and the
producer then committed. Its records were visible, but the group kept its old offset, so the input was processed twice.

**Cause.** The coordinator detected a loss by comparing the end of the partition's last gap with the value at the start of the transaction. That
end was derived from the list of gaps, and fell back to 0 when a checkpoint superseded the gap or a deletion removed it.

**Fix.** The metadata stores the end of the last recovery gap for each partition (`RemoteLog.lostEndOffset`), and no checkpoint, deletion or restore
lowers it. A second value marks the last gap that may have records which had reached the bucket: a hole below a surviving segment, or skipped tail objects.

**Test.** `TransactionIssuesTest.commitsNoTransactionWithoutItsOffsets`.

**Cost.** Two numbers for each partition in the metadata.
