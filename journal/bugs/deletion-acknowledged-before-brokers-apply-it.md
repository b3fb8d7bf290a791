# A deletion was acknowledged before the brokers had applied it

- **Found by:** an independent tester (a model) of the coordinators.
- **How it showed:** After a topic was deleted and created again, a briefly paused broker acknowledged records and offset commits into the deleted topic.
- **Cause:** The controller replied at the commit, and brokers resolve names in their own images.
- **Fix:** `PropagationBarrier` delays the reply to a deletion, an undelete, a purge, DeleteRecords and a change of settings, ACLs or users until every unfenced broker has applied it on all its event loops. A topic creation waits for earlier such changes.
- **Test:** `SimulatedStaleImageTest`, which failed without the fix. The tester's script has not been rerun.
- **Cost:** These requests take one more round trip, and wait for the fencing of a hanging broker.
- **What remains:** A fenced broker has [its own fix](fenced-broker-serves-after-deletion.md).
