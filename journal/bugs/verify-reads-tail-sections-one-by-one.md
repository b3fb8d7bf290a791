# `verify` seemed to hang after a run with limited uploads

**Found by** a load test, whose `verify` had not returned after 60 s.

**How it showed.** After 80 s of 5 MB/s to 48 partitions, with uploads limited and the store behind 30 ms, `verify` printed nothing for 350 s, and then found no damage.

**Cause.** Segments yield to tail objects, so 6,809 of those were not trimmed. For each, a step listed its key, read its index and then read each partition's section, one call after the other, with two steps for each broker.
The progress messages covered only segments. Nothing was stuck.

**Fix.** A step lists 100 keys at once, reads its 16 objects concurrently, and takes consecutive sections with one GET. The command reports its progress.

| One run each, on four CPUs of a busy machine, while the backlog was uploaded | Tail objects | GETs, with listings | `verify` |
|---|---|---|---|
| Before | 6,809 | 59,074 | 350 s |
| After | 7,907 | 17,152 | 53 s |

**Nothing is deleted before its upload.** Both runs found every required object, and a consumer got all 500,000 records. `LimitedStoreTest` compares each local start offset with the remote end under a limit,
then erases the only disk, and recovers every acknowledged record. Its first version had one heavy producer, and failed on a loaded machine because that one was never throttled; it now has four.

**Test.** `PipelinedStreamTest.verifiesAStepWithTwoConcurrentGetsForEachObjectAndOneListing` fails without the fix.
