# A damaged Raft snapshot on the leader kept out, or halted, a joining controller

**Found by** two independent testers (models).

**How it showed.** After one flipped bit in the leader's snapshot, an erased controller did not join until the next snapshot, or stopped with a damage error.

**Cause.** The leader sent the file unverified, and repeated that after each failure.

**Fix.** The leader compares the file with its digest before the first chunk. If it differs, or the file is missing, it sends nothing and writes a new snapshot from memory.

**Test.** `MemberRecoveryTest.erasedMemberRejoinsAlthoughTheSnapshotOfTheLeaderIsDamaged` failed before the fix.

**Cost.** Each attempt to send a snapshot reads it once more. The leader applies no entry while it writes the replacement.
