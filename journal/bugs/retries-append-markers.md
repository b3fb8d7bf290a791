# Each retry appended another transaction marker during a store outage

**Found by** an independent tester (a model) of the transaction fixes, who counted 9 markers in 12 s for one abort.

**Cause.** A marker for a topic with `remote.ack.enable` is acknowledged from the bucket. After a failed wait the coordinator repeats its request, and the partition appended a marker for each. Many transactions in a long outage could fill the disks.

**Fix.** A partition keeps each producer's last marker until it is acknowledged. A repetition only waits for the bucket again. The same holds for staged offsets.

**Test.** `TransactionIssuesTest.appendsOneMarkerWhileItsUploadFails` fails without the fix.

**Cost.** One map entry for each marker in flight.

**What remains.** Each new leader appends the marker once more.
