# A repeated asynchronous commit replaced a later one

- **Found by** an independent tester (a model) of clients and connectors.
- **How it showed.** After a store outage of 7 s, librdkafka's commit of 397 was acknowledged, and OffsetFetch then returned 385.
- **Cause.** A commit that cannot reach the bucket takes effect and gets a retriable error. librdkafka repeats it on the same connection, behind later commits.
- **Fix.** The coordinator keeps a digest of each such commit for 30 s. An equal request that would change a committed offset gets the retriable error again, without an effect.
  Acknowledging it instead would be wrong if the application means to rewind.
- **Test.** `SlowCommitTest.appliesARepeatedCommitOnlyWhenItCanNoLongerBeARetry` failed before the fix.
- **Cost.** A rewind to exactly the offsets of a failed commit waits for up to 30 s.
- **What remains.** The digests are lost with the coordinator, and a partition of the offsets topic keeps the latest 8,192.

**Expected to fail.** `LeaderChangeIssuesTest.keepsALaterCommitAfterTheRetryOfAFailedOne`.
