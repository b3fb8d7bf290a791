# A kill during the first join after a restore left no leader

**Found by** an independent tester (a model) who followed up earlier reports.

**How it showed.** The quorum had no leader, also after a restart of all three controllers.

**Causes.** The step from one voter to two needs the vote of the new member, and Ratis withholds it in two states. A server that starts in the joint
configuration that adds it votes only after an append, which only a leader sends. And a server that lacks that configuration never votes, although
the sole voter, once it has elected itself again, replaces the uncommitted joint configuration by the final one.

**Fix.** In the first state, the member passes its server an empty append in its own term before a vote request. In the second, it grants the vote
itself, only to the sole voter of its log, and the vote gate remembers the term.

**Failed attempt.** The first change alone passed a kill at each step, because those tests restart the member before the second election. The tester's script still failed.

**Tests.** The two tests `MemberRecoveryTest.restoredQuorumElectsALeader...` failed before the fix, and so did two steps of
`InterruptedMemberTest.firstJoinerAfterARestoreIsKilled`. **Cost.** None.

**Remaining.** Until the third controller has joined, the quorum has two voters and needs both disks. If one is lost then, `restore` must run again.
