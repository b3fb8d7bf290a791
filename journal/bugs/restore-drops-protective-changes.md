# A restore dropped an acknowledged longer retention and revocations

**Found by** an independent tester (a model) who followed suspicions from a reading of the code.

**How it showed.** During a store outage, `topic alter` (45 s to 180 days), `user delete` and `acl remove` succeeded. After a restore, retention removed 1,000 of 1,000 records, and both users could read.

**Cause.** Only holds, undelete and purge waited for a snapshot, in the command. Adoption took settings only for unknown topics.

**Fix.** The broker applies all changes of a request and then waits for the snapshots (`DurableChanges`), so stock admin clients get the same guarantee. If that fails, the answer says that the change is in force but not
durable. The request decides whether to wait, not the difference that it made: a repeated request changes nothing and must still wait. Waiting in the controller was rejected, because the broker
sends a user's two credentials one after the other, and an error for the first would have left the second. 

Adopting a longer retention from the brokers' disks was built and undone: an independent tester (a model) showed that a late broker then reverted settings that had been changed since the restore.

**Tests.** `ProtectiveChangeTest.appliesButDoesNotAcknowledgeChangesDuringAStoreOutage` fails without the fix.

**Cost.** These requests wait for two snapshots, and report an error during a store outage. A change with that answer is still lost in a restore.
If the brokers' disks are lost too, nothing that survives differs from a history without the request, so no restore can have it. Adopting revocations from surviving disks was not attempted.
