# A KIP-848 member committed its position in a deleted topic for the successor

**Found by** an independent tester (a model) of the clients. It was a regression of the [check of a partition's owner](former-owner-commits.md).

**How it showed.** After a topic was deleted and created again, about one in five groups of three Java consumers had a member that kept its old partitions for 301 s,
`max.poll.interval.ms`. Its new partitions had no consumer meanwhile.

**Cause.** Before it revokes, the Java consumer commits its positions by topic name, which by then means the new topic. If another member held that partition, the answer was
`STALE_MEMBER_EPOCH`, which the client repeats until its epoch rises; that happens only after the revocation. The test showed a second effect: if nobody held the
partition yet, the position in the deleted topic was stored for the new one, where a consumer could skip that many records.

**Fix.** While a member holds a partition of a deleted topic, the same index of a topic that it does not hold gets `UNKNOWN_TOPIC_OR_PARTITION`, or `ILLEGAL_GENERATION` in a
transaction. The client then goes on with its revocation. A purged topic has no name any more, so names are not compared.

**Test.** `ConsumerProtocolTest.refusesPositionInDeletedTopicForItsSuccessor`.

**Cost.** One topic lookup for each partition of the member, in each commit of a KIP-848 member. It was not measured.
