# A transaction outlived its timeout, because its abort waited for the store

**Found by** an independent tester (a model) of remote acknowledgement.

**How it showed.** Only the coordinator's broker lost the store, or `remote.ack.enable` was switched off during an outage. A transaction with a timeout of 10 s still blocked `read_committed` after 60 s.

**Cause.** Markers were sent only when the bucket had the decision, also for an abort, and by the setting at the start of the transaction.

**Fix.** An abort is delivered after one failed wait for the bucket. A commit waits only while one of its topics still has the setting. Such an abort can be lost with the coordinator's
disks, so after a recovery of the coordinator a commit requires that the transaction is still open in every participant.

**Test.** `TransactionIssuesTest.abortsAtTheTimeoutWhileTheCoordinatorLacksTheStore`, `deliversACommitThatWaitsForTheStoreWhenTheSettingIsSwitchedOff` and
`commitsNoTransactionWhoseLostAbortAParticipantHasApplied`.

**Cost.** Without the store, the abort comes up to 5 s after the timeout.
