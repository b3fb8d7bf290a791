# A controller that was killed in a snapshot installation never appended again

**Found by** an independent tester (a model) who followed up earlier reports.

**How it showed.** Every append failed with "gap between entries", while `status` called the controller a healthy standby. One flipped bit in the
open segment, below the snapshot's index, had the same effect.

**Cause.** Ratis installs the snapshot before it deletes the old log, and at its start keeps an open segment that ends below the snapshot.

**Fix.** Before Ratis opens the log, `StoredLog` deletes one that the snapshot has replaced entirely. The start also removes
half-received snapshots. A member that stays behind for any other reason is [reported](stalled-controller-disk.md).

**Tests.** `MemberRecoveryTest.memberCatchesUpWithALogThatEndsBelowItsSnapshot` failed before the fix; `InterruptedMemberTest` covers the other steps.

**Cost.** A start reads the log twice.
