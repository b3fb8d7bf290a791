# A transaction outlived its timeout, because its abort waited for the store

**Found by** an independent tester (a model) of remote acknowledgement.

**How it showed.** Only the coordinator's broker lost the store, or `remote.ack.enable` was switched off during an outage. A transaction with a timeout of 10 s still blocked `read_committed` after 60 s.

**Cause.** Markers were sent only when the bucket had the decision, also for an abort, and by the setting at the start of the transaction.

**Fix.** A coordinator that alone lacks the store now gives up its partitions. A decision waits only while one of its topics still has the setting. After one failed wait for the bucket, an
abort is delivered to offsets and to topics without the setting, which accept writes in an outage. No transaction with such a participant continues after a recovery of its coordinator, and any other
commits then only if it is still open in every participant.

**Failed attempt.** The first fix delivered every abort after one failed wait. An independent tester (a model) then lost every disk in that outage: the transaction was open again and committed, although a
running consumer had skipped it. `commitsNoTransactionThatReadersHaveSkippedAsAborted` shows that. If only the coordinator had lost the abort, a further write reopened the transaction in
the partition, and the commit lacked the earlier records. So a transaction that continues after its coordinator's recovery cannot begin in any partition either.

**Test.** `TransactionIssuesTest.abortsAtTheTimeoutWhileTheCoordinatorLacksTheStore`, `abortsAtTheTimeoutInAPartitionThatAcceptsWritesDuringAStoreOutage`,
 `deliversACommitThatWaitsForTheStoreWhenTheSettingIsSwitchedOff` and
`commitsNoTransactionWhoseLostAbortAParticipantHasApplied`.

**Cost.** Without the store, the abort comes up to 5 s after the timeout.

**What remains.** A setting that is switched off and on again has [its own fix](abort-lost-after-setting-returns.md). The tester's script required the early abort in its set-up; a copy continues without it.
