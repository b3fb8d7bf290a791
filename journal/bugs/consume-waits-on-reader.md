# `consume` on a reader failed for a transactional topic

**Found by** an independent tester (a model) of the clients: after the uploaded records, the command waited 2 minutes and exited with 1.

**Cause.** Since it reads with `read_committed`, it waits for the transactions that are open at its start. On a reader, a transaction stays open until its marker is uploaded.

**Fix.** On a reader it ends at the last stable offset. **Test.** `ReaderTest.consumePrintsATransactionWhoseMarkerIsNotUploaded`, which replaced the first one with a later fix. **Cost.** Two more connections at the start.
