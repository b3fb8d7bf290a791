# A reader's latest offset made Spark and Sarama rewind

- **Found by** an independent tester (a model) of clients and connectors.
- **How it showed.** A job that moved from the brokers to a reader repeated records or failed.
- **Cause.** A reader answered with the uploaded end, and both clients compare their position with it.
- **Fix.** The reader forwards the query to the leader, as it does group requests. Searches by time without an uploaded match go there too, because clients then fall back to the latest offset, and would skip records.
  The leader closes its open segment, so that a job which reads to the answer can finish; it does so at most once in 30 s.
- **Regression.** At first the reader also asked a leader below its minimum ISR size, which may not know its offset and cannot upload. An independent tester (a model) showed that replays then failed.
  Such a partition then counted as one without a leader, which gave [wrong answers](reader-omits-records-below-minimum-isr.md) and is undone.
- **Rejected.** Answering only after an upload: each query would create a segment or wait for the interval, and block the fetches of its connection. One upload for each client connection: a partition can move between
  members on brokers and on readers repeatedly.
- **Tests.** `ReaderTest.reportsNoLatestOffsetBelowAnEarlierOneOfTheBrokers` was an expected failure. `findsTheTimestampOfARecordThatIsNotUploaded` and `keepsItsLatestOffsetWhileThePartitionHasNoLeader` are new.
  Two tests that asserted the uploaded end now assert what a fetch returns, and that `consume` prints the committed transaction.
- **Cost.** One request to the leader for each query, which fails with a retriable error while the leader is listed but cannot answer. A client that polls the latest offset of a written partition causes up to 2 segments a minute, instead of 4 an hour.
  A job can wait 30 s for its last records, and longer if the leader cannot upload them.
- **What remained.** Without a leader, a reader answered with the uploaded end or its own earlier answer, which [omitted records](reader-omits-records-without-leader.md).
