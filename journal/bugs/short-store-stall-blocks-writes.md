# A store stall of 3 s blocked remote acknowledgements for 15 s

**Found by** an independent tester (a model) of remote acknowledgement.

**How it showed.** The store left requests unanswered for 3 s. Writes with `remote.ack.enable` resumed over 12 s after its return.

**Cause.** The PUT of a tail object used its three attempts within 2.5 s, and then waited for the timeout of the first. The check of conditional writes had the same limit.

**Fix.** Both share `HedgeSchedule`, which goes on with one attempt every 2 s, up to 16 at a time. A call cannot be cancelled, so for objects above 1 MB the interval grows, to at most 500 kB/s of repetitions.

**Test.** `RemoteAvailabilityTest.resumesWritesWithinThreeSecondsAfterAStall` fails without the fix for stalls of 3, 6, 11, 19 and 40 s, and so do `resumesWritesAfterAStallOfTheConditionalWriteCheck`
and `AvailabilityIssuesTest.resumesWritesSoonAfterAShortStoreStall`.

**Cost.** More PUTs during a stall, within the limit of the circuit breaker.

**What remains.** The controller does not hedge its snapshots and seals. A new stream, topic or leader that waits for one of them can wait for the timeout of a call that was sent during the stall.

**Expected to fail.** `StoreCallIssuesTest.acceptsWritesToANewTopicSoonAfterAShortStoreStall`, whose write takes 12.8 s after a stall of 3 s.
