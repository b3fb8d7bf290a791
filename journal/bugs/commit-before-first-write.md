# A Java 4.4 producer failed fatally when its commit overtook its first batch

**Found by** an independent tester (a model) of the clients.

**How it showed.** A loop of `beginTransaction`, `send` and `commitTransaction` with default settings got the fatal
`InvalidTxnStateException` about once in 5,000 commits.

**Cause.** The client's sender thread checks for unsent batches before it takes the next transactional request, without a lock. If the
application sends and commits in between, EndTxn leaves first. With KIP-890 only a write begins a transaction, so the coordinator had none, and
answered `INVALID_TXN_STATE`.

**Fix.** For two minutes, such a commit gets `CONCURRENT_TRANSACTIONS`. The client then sends its batch, and repeats the commit.
Kafka's development branch commits an empty transaction instead. That would acknowledge a commit whose record is not part of it.

**Test.** `TransactionEndTest.letsProducerRetryCommitThatPrecedesItsFirstWrite`.

**Cost.** A commit that never gets a write fails after two minutes instead of at once.

**What remains.** By the client's code, the same race can leave out the last batch of a transaction whose earlier batches are all
acknowledged. EndTxn carries no count or sequence number, so no broker can detect that. `flush()` before the commit excludes it.
