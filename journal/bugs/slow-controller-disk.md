# A slow disk on the active controller delayed every failover

**Found by** an independent tester (a model) of the fix for [a stalled disk](stalled-controller-disk.md).

**How it showed.** With 1.5 s per sync on the active controller, a broker's failover took 11.5 s, and with 0.7 s it took 5.3 s. The controller stayed active, although the two others were healthy.

**Cause.** Ratis commits nothing that the leader has not synced, and a leader resigned only when an append took 5 s.

**Fix.** `SlowSyncDetector` compares the leader's synced index with that of a majority of followers one sample (0.3 s) earlier. After four consecutive syncs that are behind, the leader steps down.
A fixed bound on the duration was rejected, because a load on a shared disk would then cause elections that help nobody.

**Tests.** `MemberRecoveryTest.leaderThatIsSlowWithinTheAppendTimeoutIsReplaced` failed before the fix. As an expected failure it had delayed the state machine; it now delays the writes of the log, as a slow disk does.
`SlowSyncDetectorTest` covers the cases that must cause no election.

**Cost.** One election.

**Remains.** A failover during those four syncs is still slow. So is one while a follower that every majority needs is slow too, or while syncs take less than about 0.5 s.
A leader that syncs promptly but applies slowly is not replaced: `ProgressMonitorTest.leaderThatAppliesSlowlyWithinTheAppendTimeoutResigns` is expected to fail.
