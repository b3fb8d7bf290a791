# A restore ran beside brokers that had no controller

- **Found by** the developers, from the code.
- **How it showed.** With the controllers killed, the brokers kept acknowledging writes, and `restore` exited with 0.
- **Cause.** Both checks looked only for controllers.
- **Fix.** `restore` asks the replication port of each broker in the snapshot whether it serves that cluster id (`ClusterProbe`). Another program, another cluster's broker and a restarted broker that has not registered
  do not count, so a rebuilt site is not refused. The check needs no shared bucket, so it also finds a reachable cluster whose bucket was copied. A local cluster's processes were already checked directly.
- **Test.** `RecoveryCommandIssuesTest.refusesARestoreWhileBrokersAcknowledgeWritesWithoutAController` failed before the fix.
- **Cost.** Up to 3 s and one more download of the snapshot. A rehearsal on a copy of the bucket needs `--dry-run`, or a network that does not reach the brokers.
- **What remains.** Brokers that are paused, unreachable or missing from the snapshot give no answer, which no check can tell from a lost machine.

**Expected to fail.** `RecoveryCommandIssuesTest.refusesARestoreWhileTheBrokersArePaused`.
