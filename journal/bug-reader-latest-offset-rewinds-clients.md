# A reader's latest offset makes Spark and Sarama rewind

- **Found by** an independent tester (a model) of clients and connectors.
- **How it showed.** A job that moved from the brokers to a reader repeated records or failed.
- **Cause.** A reader answers with the uploaded end, and both clients compare their position with it.
- **Fix.** Open, not attempted. The reader would need a request to the leader, and an upload or reads of tail objects.
- **Test.** `ReaderTest.reportsNoLatestOffsetBelowAnEarlierOneOfTheBrokers` is expected to fail.
