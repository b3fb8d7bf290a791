# A Java producer retried without end after two recoveries

**Found by** CI, in `TailHistoryTest`.

**How it showed.** After the second loss of all disks, one producer's sends to one partition stayed pending for 159 s, until it was closed. The check reported no lost or wrong record.

**Cause.** The run's history was not kept, so this is inferred from its output. An independent tester (a model) of the core then showed the same stall, and a duplicate, on real processes. To acknowledge no lost batch, a partition with several gaps refused every overtaken retry with `OUT_OF_ORDER_SEQUENCE_NUMBER`,
which the Java client repeats until its delivery timeout. The count of gaps stood for "a recovery has kept a segment above a gap", but two ordinary recoveries give two gaps as well.

**Fix.** The metadata records where the last such gap ends (`RemoteLog.holeEndOffset`), and only that causes the refusal.

**Test.** `SimulatedTailTest.confirmsAnOvertakenRetryAfterTwoRecoveries` fails without the fix.

**Cost.** One added field for each partition.

**What remains.** In the same run a producer of the older transaction protocol committed nothing for 114 s. This fix does not explain that. One later run, at a load average of 90, had a group stall of 94 s. Its history shows
two outages that add up: the group was still waiting for a departed member's session timeout when the second fault began.
