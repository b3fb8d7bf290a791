# A reader refused the position after a record that the leader had acknowledged

- **Found by** an independent tester (a model) of the fixes to readers. It was a regression of [the check of positions](reader-skips-recreated-topic.md).
- **How it showed.** 9 of 214 fetches at the offset after an `acks=1` record got `OFFSET_OUT_OF_RANGE`, without a fault. A consumer would reset its position.
- **Cause.** The reader compared the position with the leader's latest offset, which is the high watermark.
- **Fix.** The leader answers that query with the end of its log, as it does for its own consumers.
- **Test.** `ReaderTest.acceptsThePositionAfterEachRecordThatTheLeaderHasAcknowledged` failed without it.
- **Cost.** One more call of the partition's shard for each such query, which was not timed.
