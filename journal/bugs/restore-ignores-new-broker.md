# A restore elected a short log while an unknown broker had the records

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** While snapshots failed, broker 4 was added and formed an ISR with broker 1. After a restore, brokers 2 and 3 started first and were elected: 100 of 200
acknowledged records were lost and their offsets reused, with every disk intact.

**Cause.** `CompletenessChecks.excludesUnknownAssignment` argued that fewer than `min.insync.replicas` absent brokers cannot have committed anything alone. It counted only the
brokers of the snapshot. `RestoreState.mayLackPartition` had the same argument.

**Fix.** The first election after a restore needs the report of every replica, from its original directory. One missing directory suffices to start added partitions above a gap.
Every broker also stores its `assignments` when a broker is added.

Considered: admitting a broker to an ISR only once a snapshot has it. That keeps the old argument, but no broker could be replaced during a store outage. Waiting only until
each replica has started, with any disk, leaves the bug when broker 1 is erased.

**Tests.** `SurvivingCopiesTest.restoreWaitsForAReplicaThatFormedAnIsrWithAnUnknownBroker` and `restoreNeedsARecoveryIfAnErasedReplicaMayHaveKnownAnotherBroker` fail without the fix.
The tester's script loses 0 of 200. Five tests and the simulator's final restore expected the unsound election from two reports. They now expect the third report, or a recovery that keeps every record.

**Cost.** After a restore, a partition with one lost disk needs `partition recover`. It keeps all records, but gets a gap.

**What remains.** A partition that was added on unknown brokers alone, while every known broker was stopped, is missed until one of those starts.
