# KafkaJS delivered an aborted transaction after a key of four zero bytes

- **Found by** the model that fixed [the order of aborted transactions](kafkajs-reads-aborted-records.md), from the client's code.
- **How it showed.** A KafkaJS consumer got an aborted record whose key was four zero bytes, which is also the integer 0, and the rest of its transaction.
- **Cause.** KafkaJS recognizes an abort marker by that key alone, and not by the batch's control flag.
- **Attempt.** A `read_committed` fetch of version 11 or lower, which includes every one of KafkaJS, no longer gets the contents of aborted records. Each aborted batch is replaced by one with the same offsets and producer,
  and a single record without a key. An empty batch would not do: KafkaJS advances only by records. Replacing only the batches with that key would need their decompression.
- **Why it was undone.** It passed its tests, but an independent tester (a model) of the change ended a 1 GiB broker with it: 40 concurrent fetches of 200 partitions with 500 aborted batches each. The replacements and
  their slices are heap objects that the fetch memory does not count. A crash that any consumer can cause is worse than the bug. One charged buffer for each partition might work, and was not built.
- **Expected to fail.** `KafkaJsIssuesTest.deliversNoAbortedRecordAfterAKeyOfFourZeroBytes`.
