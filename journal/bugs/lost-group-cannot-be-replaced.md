# `broker replace` could not replace a whole lost group of brokers

- **Found by** an independent tester (a model) of the operator's tools, in one run.
- **How it showed.** The three brokers of a partition were lost, and three with new ids ran. `broker replace` failed with "No progress", and `partition recover --without-brokers 1,2,3` asked for a running replica or a reassignment,
  which no `tierlog` command makes. After `kafka-reassign-partitions.sh`, the recovery kept every record and the group's offset.
- **Cause.** `MoveSchedule` starts no move without a writable leader, and a recovery needs a running replica.
- **Not fixed, and not attempted.** Moves are limited for each broker, and one without a leader ends only after a recovery. Starting them would therefore reach only a few partitions for each run of both commands.
  The manual has the reassignment as a step.
- **Test.** `MoveScheduleTest.startsAMoveOfAPartitionWhoseReplicasAreAllLost` is expected to fail.
