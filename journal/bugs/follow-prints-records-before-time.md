# `consume --follow --from TIME` printed records from before that time

**Found by** an independent tester (a model) of the clients, on a reader that had no upload after the time yet. A future time on a broker had the same effect.

**Cause.** A partition without a record at or after the time started at its current end, and everything that arrived later was printed.

**Fix.** With `--follow`, each partition, also an added one, skips its records until the first at or after the time. A group's committed offset still takes precedence.

**Test.** `ConsumeCommandTest.followsFromTheFirstRecordAtATimeThatHasNoRecordYet`. **Cost.** None.
