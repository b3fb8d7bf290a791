# A leader change reset the reported recovery point

- **Found by** an independent tester (a model) of the operator tools.
- **How it showed.** In a store outage, `status` showed 4 to 6 s instead of 63 s after the leader was killed.
- **Cause.** A new leader dated inherited records from its own first commit.
- **Fix.** Every replica samples the times of its commits, which costs a clock read for each. The samples are in memory, so the controller also records, with a partition's committed offset, since when it has exceeded the end in the bucket.
  A new leader takes the greater age. That costs two integers in each such record. Time without a controller quorum is missing from that age, like from all cluster time.
- **Test.** `SimulatedTailTest.keepsTheRecoveryPointAcrossALeaderChange`, not run without the fix. `keepsTheRecoveryPointAcrossARestartOfAllReplicas` was an expected failure.
