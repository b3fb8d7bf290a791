# `verify` passed without the newest tail objects

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** All five objects of an open stream were removed, and `verify` exited with 0. A later loss of the disks cost 500 remotely acknowledged records.

**Cause.** The end of an unsealed stream came from the listing itself.

**Fix.** `verify` asks each active broker for the end that the store has confirmed, and reads up to it. It warns of a broker that does not answer.

**Test.** `RecoveryCommandIssuesTest.failsVerificationWithoutTheNewestTailObjects` failed before the fix.

**Cost.** One request for each broker.

**What remains.** The end of a stream whose broker has ended is its first absent key. New leaders then close and upload the segments with those records.
