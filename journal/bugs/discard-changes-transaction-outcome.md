# After a discard, `read_committed` changed its answer at the next upload

- **Found by** an independent tester (a model) of the fixes.
- **How it showed.** A transaction had its records in an intact object, and its commit marker in the newest one, which was discarded. If that object also had an abort, the records were returned and later hidden.
  Without an abort, but after the loss of every disk, they were hidden and later returned.
- **Cause.** The discarded entry counted as a gap only once it had a successor. And its last stable offset ended the search, although a leader that resumes from the previous object aborts the transaction later.
- **Fix.** A search that reaches a discarded newest entry with aborts waits for the next upload. A discarded entry never ends a search.
- **Test.** `TransactionGapTest.changesNoOutcomeAtTheUploadAfterADiscardedObject` failed before the fix. The second variant was checked only with the tester's script.
- **Cost.** On an idle partition, those reads wait until a record is written and uploaded.
