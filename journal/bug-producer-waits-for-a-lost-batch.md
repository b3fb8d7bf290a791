# After a lost tail, an idempotent producer was refused forever

**Found by** the simulator, in seed 2216.

**How it showed.** With `remote.ack.enable=false`, two producers got `LEADER_NOT_AVAILABLE` for 300 s after a recovery, always for the same oldest batches.

**Cause.** `FirstBatchGuard` remembers the lowest sequence that it has refused, and waits for its retry. It kept that sequence across leaderships. If another leader acknowledged the batch and a recovery gave it up, the retry never came.

**Fix.** The remembered sequence holds only within one leader epoch.

**Test.** `ProducerTableTest.awaitsNoBatchThatWasRefusedInAnEarlierLeadership` fails without the fix.

**Cost.** After a leader change, such a producer needs one more retry.
