# A replaced leader of a fully uploaded partition returned a lower latest offset

- **Found by:** an independent tester (a model) of replication.
- **How it showed:** A leader without a controller answered ListOffsets and Fetch from its old log after another replica had committed more.
- **Cause:** While a partition is fully uploaded, a replica outside the ISR can be elected, so the confirmation by the ISR proves nothing.
- **Fix:** While such a replica exists, a confirmation also needs a read barrier.
- **Test:** `SimulatedStaleImageTest.replacedIsrOfAFullyUploadedPartitionProvesNoOffset`, which failed without the fix, with the default minimum ISR. The tester's script has not been rerun.
- **Cost:** Such a partition answers no ListOffsets without a quorum.
- **After a reassignment:** The same happened if every replica was cut off and an operator assigned the partition to other brokers, because the leader did not know of those replicas. Every confirmation of a fully uploaded
  partition now needs the barrier. Only a full stop sets that flag, until the next start or write. `StaleMetadataIssuesTest.reportsNoLowerLatestOffsetAfterEveryReplicaIsReplaced` failed before that.
