# KafkaJS delivered an aborted transaction after a key of four zero bytes

- **Found by** the model that fixed [the order of aborted transactions](bug-kafkajs-reads-aborted-records.md), from the client's code.
- **How it showed.** A KafkaJS consumer got an aborted record whose key was four zero bytes, which is also the integer 0, and the rest of its transaction.
- **Cause.** KafkaJS recognizes an abort marker by that key alone, and not by the batch's control flag.
- **Fix.** A `read_committed` fetch of version 11 or lower, which includes every one of KafkaJS, no longer gets the contents of aborted records. Each aborted batch is replaced by one with the same offsets and producer,
  and a single record without a key. An empty batch would not do: KafkaJS advances only by records. Replacing only the batches with that key would need their decompression.
- **Test.** `KafkaJsIssuesTest.deliversNoAbortedRecordAfterAKeyOfFourZeroBytes`, with stock KafkaJS, was an expected failure. `AbortedRecordRemovalTest` covers the batches and the buffers.
- **Cost.** One small allocation for each aborted batch in such a fetch, which was not timed. A partition's response ends after 500 aborted batches.
