# A reader's latest offset decreased while its topic was being deleted

- **Found by** an independent tester (a model) of the core, with its history check.
- **How it showed.** With a reader paused for 0.2 s around a deletion, a connection got the latest offset 2000 after 3000, in 3 of 30 rounds. After an undelete, Spark and Sarama would rewind to it.
- **Cause.** `ReaderOffsetsHandler` first finds the uploaded end, and then looks the topic up in a later image to ask its leader. If the topic was gone, the uploaded end remained as the answer.
- **Fix.** Such an entry gets `UNKNOWN_TOPIC_OR_PARTITION`, also for a search by time without a match.
- **Test.** `ReaderOffsetsHandlerTest.withdrawsTheUploadedEndOfATopicThatWasDeletedDuringTheRequest` failed before the fix.
- **Cost.** None.
