# A transaction that was open when remote.ack.enable was set was not protected

**Found by** an independent tester (a model) of remote acknowledgement.

**How it showed.** Its commit succeeded during a store outage. After the loss of every disk, none of its records was visible.

**Cause.** The coordinator read the setting only when a partition was added.

**Fix.** It reads the setting again at the commit. It then asks every participant, not only those with offsets, to confirm its leadership, to check its own gaps and to wait until
the bucket has the transaction's writes. So the decision no longer depends on the coordinator's copy of the metadata, and cannot succeed while a participant awaits its recovery.

**Test.** `TransactionIssuesTest.protectsATransactionThatSpansTheChangeOfTheSetting` and `uploadsTheEarlierWritesOfATransactionThatSpansTheChangeOfTheSetting`.

**Cost.** With the setting, a commit takes one more round trip to its partitions and their followers, and up to two more PUTs if other producers write to them. It is retried while
one of them has no leader. Not measured.
