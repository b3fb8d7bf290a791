# A complete log stays read-only if its broker was fenced first (open)

- **Found by** an independent tester (a model).
- **How it shows.** Three brokers are killed, and all disks but that of the first fenced one are erased. Its log is complete, but the partition is read-only until `partition recover`, which loses nothing.
- **Why it is not fixed.** After the fencing, the other two form a minimum ISR. In one history they commit nothing. In another they acknowledge a record, and lose their disks before their next report and
  their next tail object. The metadata, the bucket and the surviving disk are the same in both, and an election would reuse an offset in the second. So without `remote.ack.enable`, no rule can elect that log
  safely. With it, the sealed tail objects prove what `acks=all` has acknowledged, but not what was committed.
- **A failed attempt.** The commit "Elect a complete log outside the eligible replicas" elected a log with every stored record, with a skip, once each replica that was eligible had reported an empty or old disk. It required a topic
  that had always had the setting, and excluded `__consumer_offsets` and the first election after a restore. Its scripted tests and 1,000 seeds passed. Once leaders reported their progress only every second, seed 14 failed:
  the other two replicas had committed records that no tail object had, and then lost their disks. The winner served its own older records at those offsets, and no gap reported the loss.
  No consumer had read the lost records and `acks=all` had not acknowledged them, but the simulator requires that every lost committed record is reported, and that its offset is not used again. The commit
  "Keep the recovery for a log that was not eligible" removes the rule.
- **What a fix needs.** Either that requirement is limited to stored records, as it already is for a rollback of every disk. Or a leader records a smaller ISR with the controller before it commits with it, which adds a round trip to each failure of a follower.
- **Test.** `LostTailIssuesTest.electsTheCompleteLogOfTheBrokerThatWasFencedFirst` is expected to fail.
