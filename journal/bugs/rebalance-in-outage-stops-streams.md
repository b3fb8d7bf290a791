# A rebalance during a store outage stopped Kafka Streams

**Found by** an independent tester (a model) of the fix that makes [commits wait for the bucket](offset-commit-less-durable.md).

**How it showed.** With `remote.ack.enable`, a second instance started during a store outage of 25 s. The running one went to `ERROR`, and a KIP-848 consumer's `commitSync` threw a plain `KafkaException`.

**Cause.** The commit of a rebalancing member got `REBALANCE_IN_PROGRESS`. Streams does not expect that before it has rejoined, and the KIP-848 client does not know it for a commit.

**Fix.** A classic member gets `ILLEGAL_GENERATION`, and a KIP-848 member `UNKNOWN_MEMBER_ID`. The Java client reports both as `CommitFailedException`, the documented outcome of a commit in a rebalance, and retries neither.
`STALE_MEMBER_EPOCH` was not tried, because the client repeats its automatic commit after that error.

**Test.** `RemoteCommitTest.failsTheCommitOfARebalancingMemberWithCommitFailedException` fails without the fix.

**Cost.** A classic member treats its partitions as lost, so a cooperative one gives up all of them in that rebalance. They resume at the commit, which has taken effect.
