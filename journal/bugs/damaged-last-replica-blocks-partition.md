# A damaged last replica kept its partition unusable, and `partition recover` refused it

- **Found by** an independent tester (a model) of replication.
- **How it showed.** Two of three disks were lost, and the third had a flipped bit in a segment that was not uploaded. No follower could copy past it, so writes were refused. The tail objects had
  every record, but the recovery answered that the partition had a leader.
- **Cause.** A leader withdrew only in favor of a follower that had every committed record, and the repair was retried without end.
- **Fix.** If every other replica answers ten times in a row that it lacks the damaged batches, the last ISR member withdraws. The partition is then read-only, and a recovery replays the tail objects.
  A replica that does not answer prevents this, so a repair still needs no operator when stopped brokers return.
- **Test.** `DamagedReplicaTest.recoversADamagedLastReplicaFromTheTailObjects` failed before the fix. Another test of that class covers the stopped brokers.
- **Cost.** The recovery leaves a gap, also when it loses no record. With one replica, damage in a segment that is not uploaded now stops writes until the recovery; before, it stopped only the uploads.
- **What remains.** Intact records after the damage that no tail object has are only exportable.
