# One old disk of a restored controller made both intact ones discard their logs

**Found by** an independent tester (a model) who followed up earlier reports.

**How it showed.** The restored controller started first, from a copy of its disk from before the others had joined. It elected itself, the
other two moved their logs aside, and no record was readable. A missing `raft-meta.conf` or log directory had the same effect.

**Cause.** A sole voter elects itself without an RPC, so the vote gate did not see it, and its new term made its log the newest. The others
took one leader's word for their removal.

**Fix.**
- A member whose stored configuration lets it elect itself starts without an election timer. The timer starts when every configured controller has
  reported, and none has a committed entry or a term that it lacks. If the others have a leader, it joins under a new peer id.
- A log is discarded as replaced only when a majority of its own voters confirm it, one of them under its known peer id.
- A snapshot without a list of voters is damage, and no longer falls back to the initial voters.
- The first start after a restore waits for nobody, so it draws its own peer id. A copy from before that start cannot pass for the real member.

**Rejected.** Ratis's election pause leaves a candidate without an election thread. A second start of the server would double the replay.

**Tests.** Four tests of `OldDiskTest` failed before the fix. `RestoredControllerTest` runs on real processes; it now waits for the recovered
cluster and reads its topics, instead of watching the directories for 30 s.

**Cost.** A restored controller that is restarted before the others have joined needs them to run, or `override-vote-gate`. A directory
whose voters have all been replaced since must be erased by the operator.

**A copy from before the first start** equals a new restore, and led a quorum of its own while the others were down. A controller with such a directory now lists the bucket before it starts.
If a snapshot of its generation exists, it moves the directory aside and waits for a leader. `RestoredControllerTest.leadsNoQuorumWithACopyFromBeforeItsFirstStart` failed before that.
At first it started anyway if the listing failed, so the copy still led during a store outage; the test's second case shows that. It now repeats the listing. So the first start after a restore waits for the store, as every partition's first election does.

**Remaining.** If the generation has run without writing any snapshot, the copy still leads until a broker or a snapshot halts it, and it can keep the others at the gate until it is erased. No log is discarded.
With the other controllers down, its directory and the bucket then equal those of a new restore. A marker in the bucket before the first start would tell them apart, but a crash right after its PUT would make the real controller
discard the only copy of the restored state. That was not built. `OldDiskTest.diskFromBeforeTheFirstStartElectsNobody` is expected to fail.
