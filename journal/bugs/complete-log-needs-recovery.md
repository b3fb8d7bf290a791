# A complete log stayed read-only if its broker was fenced first

- **Found by** an independent tester (a model).
- **How it showed.** Three brokers are killed, and all disks but that of the first fenced one are erased. Its log is complete, but the partition was read-only until `partition recover`, which lost nothing.
- **Cause.** After the fencing, the other two form a minimum ISR. In one history they commit nothing. In another they acknowledge a record, and lose their disks before their next report and
  their next tail object. The metadata, the bucket and the surviving disk are the same in both, and an election would reuse an offset in the second. So without `remote.ack.enable`, no rule can elect that log safely.
- **Fix.** With the setting, the second history cannot have an acknowledged record, and a skip covers what consumers have read. `read-ahead.pml` already allows any log that contains the sealed end to win.
  So `Elections.electIneligibleReplica` elects one, once every replica that was eligible runs and has reported an empty or old disk. The log may lack the marker of an epoch without records.
- **Excluded.** An empty log, so that the loss of every disk still needs the operator. A topic that has had the setting off: it could be switched on after the loss, so a creation without it now counts in `remoteAckSwitchOffCount`.
  The first election after a restore, which may have lost a switch. `__consumer_offsets`, which has no skip, and whose coordinators rely on a gap to learn of a loss.
- **Test.** `LostTailIssuesTest.electsTheCompleteLogOfTheBrokerThatWasFencedFirst`, and three tests of logs that must not be elected. `electsTheCompleteLogOfALocallyAcknowledgingTopic` is expected to fail.
- **Cost.** Records that were committed in the last second and never stored, such as those of `acks=1`, can vanish under the skip without a gap, as after a rollback of every disk.
