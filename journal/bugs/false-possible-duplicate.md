# The alert for possible duplicates fired after a restart without any retry

**Found by** a developer (a model), from the code.

**How it showed.** A partition had dropped producer state. After a restart, the next batch of any older producer without state counted in `tierlog_producer_possible_duplicates_total`, although its timestamps were later than those of every dropped batch.

**Cause.** The highest timestamp of the dropped batches was kept only in memory.

**Fix.** Version 3 of the producer state stores it: in checkpoints, objects and the WAL's reset record. Earlier versions are still read.

**Test.** `ProducerTableTest.reportsNoLaterBatchAsAPossibleDuplicateAfterARestart` was an expected failure. `StoredDataTest` opens the earlier versions.

**Cost.** Up to 10 bytes in each producer state.

**What remains.** State that an earlier release has dropped has no timestamp, so its producers still count.
