# A replica move deleted the last copies of a missing object

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With one object reported as missing, replacing its three brokers in turn left no copy of its 100 records.

**Cause.** A new replica copies nothing that is uploaded, and a removed one deleted its log without knowing of the damage.

**Fix.** A log that is deleted or reset first copies the segments in the [recorded damaged ranges](eviction-forgets-damaged-objects.md) to `retained/`. The
scrubber checks, records and repairs damage that a read has found after 1 s instead of 10 s.

**Test.** `MissingObjectScenariosTest.retainsTheSegmentOfAMissingObjectWhenItsReplicaMoves` fails without the condition in `LogComparison`.

**Cost.** One uncompressed file for each such segment and removed replica.

**What remains.** If the object cannot be rewritten and every replica moves, its records are only exportable, from the old brokers while they run. The move does
not wait.
