# The simulator restarted brokers during its full stop

**Found by** the simulator: seed 323 left partitions read-only after a full stop and the erasure of every disk.

**Cause.** In the simulator, and not in the product. The fault `GRACEFUL_STOP` schedules attempts to start its broker for up to 20 s. Two of them fell between the final scenario's stop and its
erasure. The brokers resumed, so the partitions rightly no longer counted as fully uploaded when their disks were erased.

**Fix.** No broker starts in that second. The faults, the seeds and the assertions are unchanged.

**Test.** `RandomFaultTest`, with that seed.
