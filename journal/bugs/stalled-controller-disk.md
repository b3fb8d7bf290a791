# A stalled disk on the active controller stopped every failover

**Found by** an independent tester (a model) of replication.

**How it showed.** The active controller's syncs blocked. It stayed the Raft leader, no controller was active, and a dead broker kept its partitions.
All three controllers answered `/ready` with 200.

**Cause.** Ratis commits nothing that the leader has not synced, while its heartbeats prevent elections. Readiness only asked whether a leader was known.

**Fix.** `ProgressMonitor` samples the applied index once per election timeout. A leader with entries that stay unapplied for 16 samples steps down,
whatever the cause. If its own sync or state machine is behind, it asks for no votes for ten more. Any member that stays behind its own log or behind
the leader's commit index for 16 samples fails `/ready`, and `status` shows the indexes.

**A slow disk.** A tester of this fix (a model) let each sync take 3 s. Entries were applied often enough to reset the count, but every append timed
out, so no controller became active. A leader now also steps down when one of its appends times out.
`MemberRecoveryTest.leaderThatAdvancesButLetsAppendsTimeOutIsReplaced` failed before that.

**No false resignations.** An entry that is applied within the append timeout causes none, an idle leader has nothing to apply, and a pause of the process takes no samples.
The limit, 4.8 s, is about the append timeout, at which the active controller already ended its sessions.

**Tests.** `MemberRecoveryTest.leaderThatAppliesNothingIsReplacedAndReportsItsStall` failed before the fix. `ProgressMonitorTest` covers an unsynced
log, a lagging follower and a slow leader. The tester's script, which blocks real syncs, holds.

**Cost.** A stall of all controllers' disks for over 5 s ends with an election.

[A disk that is slow within the append timeout](slow-controller-disk.md) has its own check.
