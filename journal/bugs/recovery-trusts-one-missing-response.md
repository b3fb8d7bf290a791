# One false 404 made a recovery give up records

**Found by** an independent tester (a model) of faults that are reported for other systems.

**How it showed.** One GET of an intact, listed tail object got `NoSuchKey`. 900 of 1,000 remotely acknowledged records fell into the gap.

**Cause.** `TailReads` accepted the first `NOT_FOUND`, and the controller moved the gap without the operator.

**Fix.** The read is made six times. If it still fails, [the recovery stops](recovery-loses-more-than-announced.md), and the broker drops its cached
indexes, so that the next attempt reads them again.

**Test.** `SimulatedTailTest.repeatsTheReadOfAListedObjectThatTheStoreReportsAsMissing` failed before the fix.

**Cost.** Five further requests for an object that disappears after the listing.
