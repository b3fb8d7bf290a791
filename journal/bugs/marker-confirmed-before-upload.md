# With remote.ack.enable, a committed transaction was partly aborted

**Found by** an independent tester (a model) of client histories.

**How it showed.** One leader lost its link to the store just before a commit, and the producer's next transaction wrote to that partition. After the loss of every disk, the
first transaction was visible in one of its two topics.

**Cause.** A participant confirmed a repeated marker as soon as a later transaction had begun, without the wait for the bucket that the first attempt had. The coordinator then
dropped the decision, and could not repeat it after the recovery. Staged offsets had the same shortcut.

**Fix.** That confirmation waits for the bucket under the same condition as the marker itself, for records and for offsets.

**Test.** `TransactionIssuesTest.keepsARemotelyAcknowledgedTransactionInEveryPartition`.

**Cost.** None while the store works.
