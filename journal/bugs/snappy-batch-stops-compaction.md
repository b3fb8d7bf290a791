# A large Snappy batch stopped compaction

- **Found by** a developer (a model), as a remainder of [an earlier fix](compaction-expands-batch.md).
- **How it showed.** A batch could not lose a record, because its survivors did not compress into 20 MiB, and every pass of its partition failed.
- **Cause.** Kafka's Snappy stream has blocks of 32 KiB, and the reference encoder, which librdkafka's raw blocks come from, finds matches within 64 KiB. On repetitive data the broker's output was up to 1.9 times the producer's.
- **Fix.** Large batches are written in blocks of 64 KiB. On ten repetitive inputs, the output was then within 0.2% of the reference encoder's.
- **Test.** `BatchBuilderIssuesTest.rewritesASnappyBatchOfTheReferenceEncoder`.
- **Cost.** None known.
- **What remains.** A batch near 16 MiB from a much stronger encoder still stops it; `rewritesASnappyBatchThatOnlyItsProducerCanCompress` is expected to fail, also with the larger blocks.
  Another codec could be unreadable for its consumers, keeping the record could revive a deleted key, and a larger output would exceed the memory of compaction and the clients' response limits.
