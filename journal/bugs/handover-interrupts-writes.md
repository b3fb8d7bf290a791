# A rolling restart lost `acks=1` records and duplicated others

- **Found by** an independent tester (a model) of clients and connectors.
- **How it showed.** At 100 records/s, restarting three brokers lost up to 11 acknowledged `acks=1` records, and a default librdkafka producer got about 30 duplicates.
- **Cause.** A stopping leader resigned while it still accepted writes. Uncommitted batches were truncated, and committed ones that awaited the bucket were failed and sent again.
- **Fix.** It first refuses new batches, and resigns when all are committed and answered, or after 0.5 s. Without a successor it accepts writes again after 1 s.
- **Test.** `InterruptedWriteTest.storesExactlyTheAcknowledgedRecordsDuringAGracefulStop` failed before the fix with `acks=all`. Its `acks=1` case passed, because the simulated followers had every batch.
- **Cost.** A partition's writes pause for one more commit and upload during a graceful stop.
- **What remains.** Uploads that take more than 0.5 s, and the other changes of leader, such as the return to the preferred one, still interrupt writes in progress. Idempotent producers with `acks=all` are not affected.
  One rerun of the rolling restart lost no record, and still had 13 duplicates; they were not traced to their leader changes.

**Expected to fail.** `LeaderChangeIssuesTest.failsNoStoredWriteWhenThePreferredLeaderReturns` and `keepsARecordThatOnlyTheLeaderHasAcknowledged`.
