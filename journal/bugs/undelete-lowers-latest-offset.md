# An undelete lowered the latest offset

- **Found by:** an independent tester (a model) of the remote tier.
- **How it showed:** After DeleteRecords and an undelete, the latest offset of a reader, and that for `read_committed`, fell from 600 to 0.
- **Cause:** Both had the log start offset as their lower bound.
- **Fix:** ListOffsets also uses `RemoteLog.undeletedEndOffset` as a lower bound.
- **Test:** `UndeleteTest.doesNotLowerTheLatestStableOffset`, which failed without the fix. The tester's script has not been rerun.
- **Cost:** A consumer that reads to that offset waits for the upload or for the end of the transaction.
