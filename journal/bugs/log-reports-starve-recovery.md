# Repeated log reports kept a recovery of many partitions from starting

**Found by** an independent tester (a model) of the core.

**How it showed.** After the loss of every disk with 1,500 or 3,000 written partitions, the controller used a whole core, and `partition recover` timed out without recovering any.

**Cause.** Each replica repeats its report every 250 ms. Reports had the highest priority, and each scanned the sealed extents of all partitions, so the queue never emptied for the operator's request.

**Fix.** A report that the controller already has is answered at once, and decided with the lowest priority and at most one queued proposal. A stream's extents are sorted by partition, and found by a binary search.

**Test.** `LostTailIssuesTest.decidesOtherRequestsWhileManyReplicasRepeatTheirReports` fails without the fix.

**Cost.** An election that only waited for a seal now queues with the uploads.

**Measured** with the tester's script, all nodes on three CPUs, one run each: 1,500 partitions were writable after 83 s, and 3,000 after 249 s. With 3,000, the command timed out twice and had to be repeated, because
answering the reports still takes most of a core. With 1,500 and a test suite on the same CPUs, 530 were recovered when the script ended after 187 s.
