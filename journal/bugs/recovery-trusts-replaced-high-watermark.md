# After a restore, a recovery preferred a replaced log to the tail objects

- **Found by** reading, when consumers began to read above the stored end, and then shown by the test below.
- **How it showed.** Records were committed in a store outage, and every disk was then rolled back. The next leader acknowledged another record. The controllers were lost before a snapshot had its epoch, and the only surviving disk
  was from before the rollback. The recovery served that disk's record at the acknowledged offset. If the next leader had skipped offsets, it stopped at an "unreadable" tail object instead.
- **Cause.** The restored metadata lacks the later epoch, so the recovery trusted a log up to its own high watermark, and replayed only above it. An earlier guess was that this takes two rollbacks; one suffices.
  By reading, a log of a later epoch than the bucket's last record was not even cut there, which needs no rollback.
- **Fix.** A log that has another epoch where the tail objects end counts at most up to that end. With `remote.ack.enable` its broker keeps only the prefix whose last record has the epoch of an extent's end, copies the rest to `retained/`, and replays from there.
- **Test.** Both cases of `RestoreIssuesTest.prefersTheTailObjectsToTheHighWatermarkOfAReplacedLog` fail without the fix.
- **Cost.** Such a recovery can replay records that the log had right, and stops if their tail objects are unreadable.
- **Not changed.** The cut at the stored high watermark can lie below what `read_uncommitted` has returned. Those offsets are in the gap, so they get no second record, and `partition export` prints them.
  By the model, a log that contains the sealed end could be kept whole. But a restore can lose the switch to `remote.ack.enable=false`, and the cut is then the only protection.
