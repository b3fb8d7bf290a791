# An aborted transaction committed after `remote.ack.enable` was switched off and on

**Found by** the model that fixed [the abort that waited for the store](abort-waits-for-store.md).

**How it showed.** During a store outage the setting was switched off, a transaction was aborted, and the setting was switched on again. After the loss of every broker disk the transaction committed, although running consumers had skipped it.

**Cause.** The recovered coordinator inferred from the current setting that no decision had been released without the bucket.

**Fix.** The metadata counts how often each topic's setting was switched off, also by the cluster's default. A transaction stores that count with each participant. If one differs after the coordinator's recovery, the transaction is aborted,
and counted in `tierlog_transaction_outcomes_lost_total`, because the released decision may have been a commit.

**Test.** `TransactionIssuesTest.commitsNoTransactionThatWasAbortedWhileTheSettingWasOff` was an expected failure.

**Cost.** Such a transaction is aborted even if nothing was released. One integer for each topic and participant.

**What remains, and why.** If the controllers are lost in the same outage, the `restore` has neither the switch nor the abort. The bucket is then byte for byte that of a cluster in which the transaction stayed open, and which must let it commit,
as a Flink job needs. Only holding the abort back until the store returns would separate the two, and the operator switches the setting off to end exactly that wait.
