# A fetch of several partitions outside their logs never had all its proofs

- **Found by** the simulator, with seed 17858: a fetch below the log start of several partitions never got its answer.
- **Cause.** `OFFSET_OUT_OF_RANGE` needs a confirmation, and the first round that saw one complete consumed it. If another partition's confirmation was pending, the fetch went on, and its next round
  started a new confirmation for the first partition. So some partition was always unconfirmed, and got a retriable error when the fetch timed out.
- **Fix.** A proof holds for all rounds of the fetch that first uses it.
- **Rejected.** Keeping it until the position changes also made the seed pass. But a session that asks for the same offset again would then be answered from an old proof, also after an undelete that this broker has missed.
- **Test.** `ReadSessionTest.reportsSeveralPartitionsAsOutOfRangeWhoseConfirmationsCompleteAtDifferentTimes` failed before the fix. `confirmsAgainForTheNextFetchAtTheSamePosition` covers the rejected variant.
