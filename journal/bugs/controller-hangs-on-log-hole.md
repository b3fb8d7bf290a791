# A controller hung at its start if its log had a hole

**Found by** an independent tester (a model) who followed up earlier reports.

**How it showed.** With a missing snapshot, or a damaged first entry in the oldest segment, the controller never opened its Raft port, and its
log blamed the `controllers` setting. With an empty `raft-meta` it exited, although other damage makes it rejoin.

**Cause.** The start waited for the replay of an entry that neither the snapshot nor the log had.

**Fix.** A log that starts beyond the entry after the snapshot, and a missing or empty `raft-meta`, are damage: the controller copies the log from the leader.

**Tests.** `MemberRecoveryTest.memberStartsWithoutTheSnapshotBelowItsLog` and `memberRejoinsWithAnEmptyTermFile` failed before the fix. **Cost.** None.
