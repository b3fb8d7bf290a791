# After a lost tail, a former leader could refuse an idempotent producer forever

**Found by** a developer (a model), by reading the code while looking for the cause of a failing seed.

**How it showed.** Only in a unit test; it was not run on real processes.

**Cause.** `FirstBatchGuard` remembers the lowest sequence that it has refused, and waits for its retry. It kept that sequence across leaderships. If another leader acknowledged the batch and a recovery gave it up, the retry never came.

**Fix.** The remembered sequence holds only within one leader epoch.

**Test.** `ProducerTableTest.awaitsNoBatchThatWasRefusedInAnEarlierLeadership` fails without the fix.

**Cost.** After a leader change, such a producer needs one more retry. A former leader now shares the [remaining risk](later-batch-overtakes-refused-one.md) of any new one: a first batch that twice goes elsewhere can be overtaken.

**A wrong guess.** This was not the cause of that seed, 2216, which still failed with the fix. There the broker did answer `OUT_OF_ORDER_SEQUENCE_NUMBER`, after confirming its leadership.
The simulator has no protocol layer to order responses, so the refusal of a later batch always arrived first, and `SimulatedProducer` closed its connection before it saw the error.
It now waits for the oldest batch's response in that case, as a client of a real broker must.
