# Without a quorum, one burst stopped a partition until the controllers returned

**Found by** an independent tester (a model) of the operator's tools, when `remote.ack.enable` became the default.

**How it showed.** With the controllers down, a producer wrote 200 MB with `acks=1` faster than the store took them. For the rest of the outage, with a healthy store, `acks=all` writes
timed out and consumers did not get the last records.

**Cause.** A backlog of more than two tail objects was left to the segment uploads, which need the quorum. Acknowledgements and fetches wait for the tail's cursor, which never advanced.

**Fix.** If no segment is committed for 3 s, a broker that serves remote acknowledgements reads the backlog from its disk into tail objects.

**Test.** `RemoteAvailabilityTest.keepsWritingWithoutAQuorumAfterABurstThatTheStoreCouldNotTake`, which got no acknowledgement without the fix.

**Cost.** Such a backlog is uploaded twice, like all other records, also when segment uploads are merely slow.
