# A later batch overtook one that its leader had refused twice

**Found by** the model that wrote [the producer state](../producer-state.md). Another model noticed in the code that the same cause could bring back [an earlier bug](sequence-error-after-refusal.md).

**How it showed.** In the simulator, the ISR was below its minimum for one batch and sufficient for the next, in two attempts. A producer without state then had its second batch accepted first.
A producer with state got `OUT_OF_ORDER_SEQUENCE_NUMBER`, after which librdkafka stores unacknowledged batches again.

**Cause.** `FirstBatchGuard` takes a sequence that arrives twice with no earlier one in between as the producer's oldest. It saw only the batches that reached the sequence check.

**Fix.** Every refusal on the partition's shard passes `AppendOperation.failAppend`, which tells the guard. The refusal of an earlier sequence removes the guard's candidate.

**Test.** `ProducerStateIssuesTest.acceptsNoBatchBeforeAFirstOneThatItsLeaderRefusedTwice` and `reportsNoSequenceGapWhileTheMissingBatchIsRefused` fail without the fix.

**Cost.** One hash lookup for each refused batch.

**What remains.** If the first batch goes to another broker in both attempts, or fails its validation with a retriable error, the leader receives exactly what a producer sends whose oldest batch is the second.
No rule on the leader can tell them apart. Refusing both takes an error that is fatal for some clients. `acceptsNoBatchBeforeAFirstOneThatWasRefusedTwice` stays an expected failure.
