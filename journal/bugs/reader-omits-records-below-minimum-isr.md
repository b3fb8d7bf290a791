# Below the minimum ISR, a reader omitted committed records

- **Found by** an independent tester (a model) of the latest fixes.
- **How it showed.** After a follower's graceful stop, `consume` on a reader printed 300 of 400 committed records without a warning, and a search by time found no record instead of offset 100.
- **Cause.** A regression of [an earlier fix](reader-latest-offset-rewinds-clients.md): the reader did not ask a leader below its minimum ISR size, even one that knew its offset and could upload.
- **Fix.** The reader asks every writable leader, and passes on its answer or its error.
- **Rejected.** Answering with the uploaded end after the leader's error. That leader has just said that more may be committed, so the answer would be wrong as before.
- **Tests.** In `ReaderTest`, `findsTheTimestampOfACommittedRecordBelowTheMinimumIsr` and `reportsNoLatestOffsetBelowTheAcknowledgedEndBelowTheMinimumIsr` were expected failures, and `servesEveryCommittedRecordBelowTheMinimumIsr` is new.
  `servesUploadedRecordsToTheirEndBelowTheMinimumIsr` required the wrong latest offset, and is replaced by `servesUploadedRecordsBelowTheMinimumIsr`, which asserts what a fetch returns.
  `servesRecordsUpToItsLatestOffsetBelowTheMinimumIsr` is expected to fail: it shows the wait below.
- **Cost.** Availability. A job that reads to the latest offset waits for the replicas' return if a new leader does not know its high watermark, or if an uncommitted `acks=1` record keeps the open segment from being uploaded. Fetches of uploaded records go on.
