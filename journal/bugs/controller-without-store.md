# An active controller that alone lacked the store stopped all remote acknowledgements

**Found by** an independent tester (a model) of remote acknowledgement.

**How it showed.** Only the active controller's connections to the store were blocked. After a rolling restart, or a pause of each broker, no partition with `remote.ack.enable`
acknowledged a write for 60 s, and every broker was ready.

**Cause.** A broker writes to a new tail stream only when snapshots in the bucket have it. The controller retried its snapshot without end, and stayed active.

**Fix.** If a snapshot takes 2 s, or a listing or a seal fails, the controller runs the brokers' [probe](leader-without-store.md), after its check of the bucket's identity. When that has failed for 4 s it has the brokers probe.
If one of them succeeds for 4 s, it transfers its leadership, at most every 30 s. Among equal logs the successor is the next node id, so two controllers without the store do not alternate.

**Test.** `AvailabilityIssuesTest.acceptsWritesAfterARollingRestartWhileTheActiveControllerLacksTheStore` fails without the fix. `RemoteAvailabilityTest.activatesTheOnlyControllerThatCanWriteToTheStore` has two such controllers,
and `movesNoLeaderWhileTheStoreIsDownForEveryNode` checks that a common outage changes no term. The simulator chooses its successors at random, so the order of the real ones has no test.

**Cost.** While all controllers lack a store that the brokers reach, the leadership rotates about every 10 s. In an outage the controller starts one more listing per second.

**What remains.** In a cluster without the setting, such a controller stays active; `status` reports it.
