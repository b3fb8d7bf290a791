# A replica with skipped records never rejoined after `remote.ack.enable` was switched off

**Found by** an independent tester (a model), who listed the places that ask for a topic's current setting to learn what an earlier leader did.

**How it showed.** Two replicas returned with old disks, and their election skipped a committed record that only the stopped third one had. The topic was then switched to `remote.ack.enable=false`.
The third replica logged "Keeping the log" at every retry, and stayed outside the ISR. Without the switch it rejoined.

**Cause.** A follower gives up committed records only if the leader is known to have every record of the bucket. It took the current setting as the proof, although the election was made under the earlier one.

**Fix.** A skip target above the divergence is a proof too, since only such an election sets one. The records are still copied to `retained/` first.

**Test.** `SkipInteractionTest.admitsAReplicaWithSkippedRecordsToTheIsr` fails without the fix.
