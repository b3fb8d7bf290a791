# A slow store used up the timeout of a seal

**Found by** a model that read the code.

**How it showed.** In the simulator, with `remote.ack.enable=false` and 1.2 s for each store call, old disks were elected although the bucket had a later acknowledged record. Its offset was used again.

**Cause.** The election waited 3 s from the moment at which a stream was abandoned, and a seal takes about seven consecutive calls.

**Fix.** Each answered call of a sealing restarts the timeout. That ends after four failed attempts, so a store that lists but refuses writes does not block the election.

**Test.** `LostTailIssuesTest.waitsForTheSealsOfASlowStore` fails without the fix.

**Cost.** On a slow store, such an election takes as long as the seal.

**What remains.** Without the setting, a store that does not answer for 3 s still counts as down.
