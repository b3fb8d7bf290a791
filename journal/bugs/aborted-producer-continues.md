# A producer continued after an operator had aborted its transaction

**Found by** an independent tester (a model) who followed up suspected bugs.

**How it showed.** After `kafka-transactions abort` or a timeout, the producer's next send failed, but `abortTransaction()` succeeded and
its next transaction committed. The documents said that both fence the producer. No aborted record became visible.

**Cause.** The abort kept the old epoch as the id's predecessor, which may obtain the new epoch by repeating an abort or InitProducerId.

**Fix.** An abort that a partition requests, for an operator or after a lost tail, clears the predecessor durably.

**Test.** `TransactionEndTest.fencesProducerAfterOperatorAbort`. **Cost.** None.

**Not changed: the timeout.** The Java client relies on that recovery. Its documentation of `InvalidProducerEpochException` tells
applications to call `abortTransaction()`, which initializes the producer again. Kafka's coordinator accepts that abort under KIP-890.
Refusing it would turn a pause of such an application into a fatal error. The timeout still fences the epoch: no write or commit of the
timed-out transaction is accepted, and the producer continues only after it has itself requested the abort.
`TransactionEndTest.letsProducerContinueAfterTimeoutOnlyByAborting` checks that, and `docs/transactions.md` now says it. `fencesProducerAfterTimeout` is the opposite assertion, so no broker passes both.
