# Five controllers lost an acknowledged change with one old disk, and none halted

**Found by** an independent tester (a model) who followed up suspected bugs.

**How it showed.** A leader replicated an entry to one follower and was suspended. That follower returned with an old disk. The entry then reached
a third member and was acknowledged, and the three members without it elected a leader. No controller halted, and `status` was healthy.

**Causes.** The gate opened on three of four reports, while the fourth member still counted the forgotten acknowledgement. And
`ControllerState.containsEntry` attributed the indexes between two leaderships, which hold Raft's own entries, to the earlier one. So the loss of a
leadership's last entry passed the check, in a quorum of any size.

**Fix.** If a voter has not reported and no reporter leads the highest term, the starting member first makes the reporters refuse every term that
they know, and opens its gate on the reports that they send afterwards. An append that was in progress is refused too. Each leadership now stores
the index of the state before it. A member that stays behind is [reported](stalled-controller-disk.md).

**Rejected.** Waiting for all four reports would stop a quorum of five after every full restart with one member down.

**Tests.** `OldDiskTest.restartEndsTheTermOfALeaderThatHasNotReported` and `ControllerStateTest.detectsTheLossOfTheLastEntryOfALeadership` failed
before the fix. The tester's script holds; in that run the client got a timeout instead of the acknowledgement.

**Cost.** With five controllers, the start of one that cannot reach the leader causes one election. Leaderships that an earlier release recorded keep the weaker check.
