# Old disks undid acknowledged steps of transactions, without a gap

**Found by** an independent tester (a model) of the core.

**How it showed.** With `remote.ack.enable` on every topic, the replicas of a partition of `__consumer_offsets` returned with disks from just before a request. Nothing reported a loss, and then:

- a transaction committed its records without the offsets that it had sent;
- two producers of one transactional id got the same epoch, so one committed the other's record.

An aborted transaction with only offsets likewise continued as the next one, which committed them.

**Cause.** InitProducerId, TxnOffsetCommit and the steps of a transaction without a topic with the setting were answered from the disks alone. The checks for a lost tail rely on a gap, and an election notices old disks only by the bucket or the metadata log.

**Fix.** While any topic has the setting, those answers, and the markers of such decisions, wait until the bucket or the committed offset in the metadata has the record. Either suffices, so topics without the setting keep their transactions in a store outage.

**Test.** `CoordinatorRollbackTest.witnessesANewEpoch`, `witnessesStagedOffsets` and `witnessesAnAbort` fail without the fix. The tester's three scripts stop in their set-up, because the rollback is now noticed; copies that
recover the partitions and continue hold.

**Cost.** One to two PUTs for each such request, or up to a second in a store outage. While the store and the quorum are both unavailable, all transactions wait.

**What remains.** A `restore` lacks what only the metadata log had witnessed. Old disks then go unnoticed if the bucket lacks those records too.

**Expected to fail.** `CoordinatorRestoreIssuesTest.assignsNoProducerEpochTwiceAfterOldDisksReturn`.
