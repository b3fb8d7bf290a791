# A restore ran beside a cluster whose controllers were paused

- **Found by** the developers, from the code.
- **How it showed.** With its controller paused, a cluster kept acknowledging writes, and `restore` exited with 0. The cluster would have halted when the controller resumed.
- **Cause.** Both checks needed an answer from a controller.
- **Fix.** `restore` is also refused if the address of a configured controller keeps a connection open without answering.
- **Test.** `RecoveryCommandIssuesTest.refusesARestoreWhileBrokersAcknowledgeWrites` failed before the fix.
- **Cost.** Up to 2 s for each controller that does not answer. Another program on such a port must be stopped first.
- **What remains.** A suspended machine is not detected. Brokers that run without any controller have [their own check](restore-misses-running-brokers.md).
  A restore also still reports a gap where nothing was lost: with one of a partition's disks missing, the others cannot prove that it did not commit with a broker that the snapshot lacks
  (`RestoreIssuesTest.reportsNoLossOfAPartitionWithTwoCompleteReplicas`, expected to fail).
