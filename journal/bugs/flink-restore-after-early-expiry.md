# A stopped Flink job could not restore after its last transactional id had expired early

**Found by** an independent tester (a model) of the clients.

**How it showed.** Other jobs created 115,200 ids while the job was down. Its restore repeated the commit of its checkpoint, got `InvalidPidMappingException`, and failed in a loop.

**Cause.** [Early expiry](transactional-ids-fill-group-memory.md) had removed the id, and Flink treats that error as fatal.

**Fix.** A commit for an unknown id gets `PRODUCER_FENCED`, which Flink logs and skips. Only ids without an open transaction or a pending marker expire, so that commit had already taken effect,
or its transaction had timed out. Success would be wrong in the second case, and keeping the outcomes would need memory without a bound.

**Test.** `CoordinatorMemoryTest.fencesTheRepeatedCommitOfAnIdThatHasExpiredEarly`.

**Cost.** Flink logs an error that warns of lost data, although none is lost.
