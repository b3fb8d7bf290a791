# A KIP-848 member replaced the offset of a partition that another member owned

**Found by** an independent tester (a model) who followed up suspected bugs.

**How it showed.** After a partition had moved, the former owner's explicit `commitSync(10)` replaced the owner's 50.

**Cause.** The ownership was checked only for a commit with an older member epoch. Kafka does the same.

**Fix.** A partition that another member holds gets `STALE_MEMBER_EPOCH`, or `ILLEGAL_GENERATION` in a transaction. A member holds a
partition until it has confirmed the revocation, so commits during a revocation are accepted as before; Kafka Connect filters its
offsets by the assignment. Two things stay allowed, for applications that keep one map of all offsets that they have seen: the other partitions of such a
request are committed, and so is a partition without an owner.

**Test.** `ConsumerProtocolTest.refusesCommitOfPartitionThatAnotherMemberOwns`.

**Cost.** Such an application now sees `CommitFailedException`, and must drop revoked partitions from its map.

**What remains.** The classic protocol has no such check. Its assignments belong to the clients, and a cooperative member rightly commits
partitions in a generation that no longer assigns them to it.
