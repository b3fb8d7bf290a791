# An offset commit was less durable than a record with `remote.ack.enable`

**Found by** an independent tester (a model) of remote acknowledgement.

**How it showed.** A commit was acknowledged during a store outage. After the loss of every disk, the group was back at its earlier offset.

**Cause.** Only appends to a topic with the setting waited for the bucket, and `__consumer_offsets` cannot have it.

**Fix.** The answer to a commit that names such a topic waits until the bucket has the commit. The append does not, so other requests go on and the coordinator stays loaded.
In an outage the commit takes effect, but gets `COORDINATOR_LOAD_IN_PROGRESS`, after which clients retry on the same connection.

**Two failed versions.** With only that error, groups of Java consumers with automatic commits did not finish a rebalance in 120 s: the client repeats its last commit before it rejoins, up to `max.poll.interval.ms`.
A member that must rejoin or apply an assignment therefore gets [an error that it does not retry](rebalance-in-outage-stops-streams.md), and the next owner of the partition reads the commit that took effect. A second version decided that by the
group's state, and failed too: a cooperative consumer starts its second round while the group is stable.

**Test.** `LostTailIssuesTest.keepsAnOffsetCommitAsDurablyAsARecord` fails without the fix. `RemoteCommitTest` rebalances and reads with stock consumers of both protocols in an outage; it failed on both earlier versions.

**Cost.** Such a commit takes one to two PUTs longer, and starts a PUT even if it repeats the previous offsets. In an outage, an application that waits for each commit stops until the store returns or its own timeout ends.
A commit delays the later responses on its connection, in the first 5 s of an outage by up to that time; [the first version also delayed the requests](asynchronous-commits-queue.md).

**What remains.** By its code, librdkafka repeats a failed asynchronous commit, which could replace a later one just as an outage ends; that was not shown. Deletions have [their own fix](group-deletion-less-durable.md). A classic Java consumer with automatic commits that changes its subscription during an outage rejoins only after `max.poll.interval.ms`.
One that closes spends its timeout on the last commit; in the test, partitions then had no new owner after 25 s, unless the member had unsubscribed first.
