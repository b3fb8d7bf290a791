# A controller that was killed while it joined could not rejoin

**Found by** an independent tester (a model) of replication.

**How it showed.** After its restart, every request to join was refused with "Reconfiguration is already in progress".

**Cause.** The leader still waited for the member's first peer id. Ratis checks its staging timeout only when its event queue has been empty for
an election timeout, and the cluster clock appends an entry twice a second.

**Fix.** A leader whose new member has not answered for 32 election timeouts steps down, which is the only other way to end a staging.
A member whose addition was lost with its leader joins again, instead of stopping as a removed one.

**Tests.** `MemberRecoveryTest.erasedMemberRejoinsAfterARestartDuringItsJoin` failed before the fix. `InterruptedMemberTest` kills a member at each
of the first 20 steps of four kinds of start, join and installation. Its steps are Raft calls and this project's directory operations, not Ratis's own.

**Cost.** Such a join takes 10 s longer, and causes one election.
