# `partition discard` gave up records that running replicas had

- **Found by** an independent tester (a model) of the fixes.
- **How it showed.** An object was missing, and two followers served its 100 records from their disks. After the discard, none was served or exportable.
- **Cause.** The command checked only the bucket.
- **Fix.** It asks every running replica, refuses while one has an undamaged file with the offset, and warns of replicas that are down.
- **Test.** `MissingNewestObjectTest.refusesTheDiscardOfRecordsThatABrokerStillHas` failed before the fix.
- **Also fixed.** The range stayed recorded as damaged, which stopped eviction on a replica that had it, and `--tail-objects` ignored holds. `DiscardedObjectTest` failed for both before the fix.
- **Cost.** None.
- **What remains.** The check is in the command, not in the operator API.
