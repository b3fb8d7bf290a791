# An invalid batch of a link's source stopped the copy, or the broker

**Found by** the fuzzer `link-batches`. Each case needs a source that serves an invalid batch with a correct checksum, which Kafka does not store.

| Batch | Effect | Now |
|---|---|---|
| An unknown codec, a marker without a key, or a length near 2^31 | An exception other than `KafkaException` restarted the copy of all the broker's partitions, again and again | A problem of that partition |
| A control batch with several offsets, across the start of the copy | A batch below the end of the log | Refused |
| A compressed batch with a huge record count or Snappy block, where the link reads records: at a resumption, and in a marker | Kafka's iterator or Snappy allocated that size, and the heap was exhausted | Records are streamed, up to 64 MiB each, and Snappy's lengths are checked first |

**Wrong guess.** Scanning the records with `StoredRecordReader` first did not help: it trusts Snappy's lengths too.

**Not covered.** Other batches are stored without being decompressed, so compaction meets such a batch later. Compressed messages of the formats 0 and 1 get no check of their Snappy lengths.

**Tests.** `LinkInputFuzzTest`, `PartitionImportTest` and `BatchConverterTest.refusesACompressedBatchBeforeAllocatingItsDeclaredSize`.
