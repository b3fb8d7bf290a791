# A hole in the segments made a recovery drop the tail above it

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After a lost site with one unreadable footer, the 301 records in intact tail objects after the last segment fell into the gap. The command
mentioned neither them nor the hole.

**Cause.** The replay was planned only from the start of the hole. The segments after it were attached together with the last gap.

**Fix.** A recovery records the holes and attaches the segments, replays the tail objects that continue them, and only then records the last gap. The command
shows the holes beforehand, and reports them as `earlierGaps`.

**Test.** `SimulatedTailTest.replaysTheTailObjectsAboveAHoleInTheSegments` failed before the fix.

**Cost.** One further leader epoch and replay in such a recovery.

**What remains.** Tail objects fill only the first hole, and only from its start.
