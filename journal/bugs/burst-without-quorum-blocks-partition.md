# Without a quorum, one burst stopped a partition until the controllers returned

**Found by** an independent tester (a model) of the operator's tools, when `remote.ack.enable` became the default.

**How it showed.** With the controllers down, a producer wrote 200 MB with `acks=1` faster than the store took them. For the rest of the outage, with a healthy store, `acks=all` writes
timed out and consumers did not get the last records.

**Cause.** A backlog of more than two tail objects was left to the segment uploads, which need the quorum. Acknowledgements and fetches wait for the tail's cursor, which never advanced.

**Fix.** After 3 s without a controller session, a partition on whose uploads clients wait reads the backlog from its disk into tail objects.

**A failed version** did so after 3 s without a committed segment. A second independent tester (a model) showed that on a slow store with a healthy quorum, the full tail objects then took over 5 s
each, so that the broker refused the writes of all other topics.

**Test.** `RemoteAvailabilityTest.keepsWritingWithoutAQuorumAfterABurstThatTheStoreCouldNotTake`, which got no acknowledgement without the fix.
`leavesABacklogToSlowSegmentUploadsWhileThereIsAQuorum` fails on the first version.

**Cost.** Such a backlog is uploaded twice, like all other records. If the store is slow as well, the broker's other partitions wait behind it.
