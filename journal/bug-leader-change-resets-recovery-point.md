# A leader change reset the reported recovery point

- **Found by** an independent tester (a model) of the operator tools.
- **How it showed.** In a store outage, `status` showed 4 to 6 s instead of 63 s after the leader was killed.
- **Cause.** A new leader dated inherited records from its own first commit.
- **Fix.** Every replica samples the times of its commits, which costs a clock read for each. The samples are in memory, so a restarted replica still understates the age.
- **Test.** `SimulatedTailTest.keepsTheRecoveryPointAcrossALeaderChange`, not run without the fix. The restart has an expected failure.
