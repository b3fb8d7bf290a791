# A complete log stays read-only if its broker was fenced first (open)

- **Found by** an independent tester (a model).
- **How it shows.** Three brokers are killed, and all disks but that of the first fenced one are erased. Its log is complete, but the partition is read-only until `partition recover`, which loses nothing.
- **Why it is not fixed.** After the fencing, the other two form a minimum ISR. In one history they commit nothing. In another they acknowledge a record, and lose their disks before their next report and
  their next tail object. The metadata, the bucket and the surviving disk are the same in both, and an election would reuse an offset in the second. So without `remote.ack.enable`, no rule can elect that log
  safely. With it, the sealed tail objects could serve as the proof; that was not built.
- **Test.** `LostTailIssuesTest.electsTheCompleteLogOfTheBrokerThatWasFencedFirst` is expected to fail.
