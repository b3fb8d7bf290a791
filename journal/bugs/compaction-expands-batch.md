# Compaction expanded a batch without a limit

**Found by.** An independent tester (a model) of the limits and guards.

**Symptom.** A valid zstd batch of 3 MB with an 8 MiB window became 99 MB. Each 1 GiB leader in turn exhausted its heap, again after every start.

**Cause.** `BatchBuilder` compressed every survivor again at the default level and window, in batches of 64 KiB, into unbounded heap buffers. Splitting alone expands a batch whose records resemble each other, and the output of a whole download was held at once.

**Fix.** A compressed batch with more than 2 MiB of survivors is not split. If all records survive, its compressed bytes are copied. Otherwise they are compressed at a high level with the window of the source, up to 20 MiB. `CompactedContent` pauses after the chunk that brings the pending output to 4 MiB, and fails the pass above 32 MiB. The encoder no longer copies a large batch. Keeping the original batch at the limit was rejected: a superseded value would outlive its tombstone.

**Tests.** The four cases of `CompactionTest.doesNotExpandABatchWithALargeWindow` failed before the fix. `keepsTheSurvivorsOfHighlyCompressedBatches` covers the other codecs and the pause. A cluster whose brokers 5e2e89d8 had ended started after the upgrade with all records, and compacted the batch into 3.1 MB.

**Cost.** The rewriting decompresses each compressed batch twice, and repeats the rest of a download after a pause; not measured.

**Remaining.** A batch that loses a record, and whose survivors the broker cannot compress into 20 MiB, stops the compaction of its partition. It stays readable, and `tierlog_compaction_failures_total` rises.
