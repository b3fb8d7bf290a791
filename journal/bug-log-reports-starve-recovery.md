# Repeated log reports kept a recovery of many partitions from starting

**Found by** an independent tester (a model) of the core.

**How it showed.** After the loss of every disk with 1,500 or 3,000 written partitions, the controller used a whole core, and `partition recover` timed out without recovering any.

**Cause.** Each replica repeats its report every 250 ms. Reports had the highest priority, and each scanned the sealed extents of all partitions, so the queue never emptied for the operator's request.

**Fix.** A report that the controller already has is answered at once, and decided with the lowest priority and at most one queued proposal. A stream's extents are sorted by partition, and found by a binary search.

**Test.** `LostTailIssuesTest.decidesOtherRequestsWhileManyReplicasRepeatTheirReports` fails without the fix.

**Cost.** An election that only waited for a seal now queues with the uploads.
