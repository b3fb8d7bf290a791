# A follower reported an undeleted offset as out of range

**Found by** an independent tester (a model) of the core. A consumer with `client.rack` sought back after an undelete, and skipped to the end.

**Cause.** Only a leader with its minimum ISR proved that error for a hidden offset. An undelete does not wait for a fenced broker, which answered from its old image.

**Fix.** Followers, readers and leaders below the minimum confirm their image with the controller first.

**Test.** `SimulatedStaleImageTest.fencedFollowerReportsNoUndeletedOffsetAsOutOfRange`.

**Cost.** One controller request for such a fetch. Without a controller, a consumer at a hidden offset of such a node waits.
