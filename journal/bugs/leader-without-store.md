# A leader that alone lacked the store kept its partitions

**Found by** an independent tester (a model) of remote acknowledgement.

**How it showed.** One broker's connections to the store were blocked. Its partition with `remote.ack.enable` acknowledged nothing for 100 s, with a full ISR.

**Cause.** A stalled tail stream only made the leader refuse writes. Nothing told the controller.

**Fix.** A broker whose stream has made no progress for 5 s sends an empty PUT each second (`StoreProbe`), and reports four seconds without a success in its heartbeats. The controller then has every broker
probe. It moves the partitions that need the store, `__consumer_offsets` included, to ISR members with four seconds of successes, and returns none to the broker before one of its probes succeeds.

**Rejected.** Resigning after a stall moves every leader in each common outage. Comparing the stalled upload with another broker's small probe does the same on a store that is slow for all.
Probing all the time costs requests on an idle cluster.

**Test.** `AvailabilityIssuesTest.acceptsWritesWhileOnlyTheLeaderLacksTheStore` and `RemoteAvailabilityTest.movesTheLeadershipToTheOnlyReplicaWithTheStoreUntilTheOthersHaveIt` fail without the fix.
`movesNoLeaderWhileTheStoreIsDownForEveryNode` covers eight common outages, with errors and without responses.

**Cost.** In an outage each broker tries one more PUT per second, within the limit of its circuit breaker.

**What remains.** A broker that can send an empty object but no large one keeps its partitions. `/ready` stays 200, since the broker still serves as a follower. Partitions without the setting do not move.

**Expected to fail.** `PartialFailureIssuesTest.acceptsWritesWhileTheLeaderCanUploadOnlyEmptyObjects`.
