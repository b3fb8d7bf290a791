# A blocked shard kept its leaderships for more than 2 s (partly fixed)

**Found by** the developers, as a known limit of the [rules for a blocked shard](../partial-failures.md#blocked-shard). The simulator shows both cases.

**How it showed.** The partitions of a broker with a blocked shard had no new leader after 2 s if a topic with 6,000 partitions was created meanwhile, or if most other brokers were slow too.

**Cause.** Each 1,000 changed partitions of an image exempted all loops for one tick, up to 10 s, even a loop that had blocked earlier and never reached that image.
And the controller fences a blocked broker at once only if most other brokers are responsive.

**Fix of the first case.** A task that is queued before the image starts the exemption of each loop. A loop that is already blocked gets none, and one that applies the image gets as much as before.

**Tests.** `AvailabilityIssuesTest.replacesABlockedLeaderWithinTwoSecondsDuringALargeMetadataChange` was an expected failure, and `LoopWatchdogTest.exemptsNoLoopThatWasBlockedBeforeTheImage` is new.
`exemptsABoundedTimeForALargeImage` now blocks the loops after they have reached the image, with the same expected values.

On real processes, with a shard suspended by a debugger and a creation of 7,000 partitions, the broker was fenced after 1.7 s, and after 3.0 s without the fix (one run each).

**Cost.** One task per loop for an image with 1,000 or more changed partitions.

**What remains.** Two tests of `AvailabilityIssuesTest` are expected to fail.
- A shard that blocks during its exemption is noticed only after it. Ending the exemption with the image's task is not safe: the shard opens the replicas later, in intervals, and an unexempted creation of 29,000 partitions has fenced a healthy broker.
  Counting only local replicas would pass the test, whose topic is on another broker, but would not fix a change that includes the blocked broker.
- Most brokers are slow. The controller cannot tell a blocked loop from an overloaded one, and fencing overloaded brokers moves their load to the rest, and causes large metadata changes.
  The narrowest rule would fence a broker whose fellow ISR members are all responsive. It was not built: it needs a scan of all partitions for each slow broker, exactly during an overload,
  and only a long overload of a large cluster could show that it does not fence one broker after the other. The present rule costs time, and no data.
