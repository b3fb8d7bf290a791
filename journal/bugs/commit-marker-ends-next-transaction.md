# After a lost tail, a transaction that was never committed became visible

**Found by** an independent tester (a model) of client histories.

**How it showed.** A Java 3.9 producer committed a transaction that included a topic with `remote.ack.enable`, and left the next one open in a topic without it. After the loss of
every disk, `read_committed` returned the second transaction's record.

**Cause.** The coordinator delivered the reloaded commit again, and assumed that the start of any later transaction would be in the bucket. That held only if the later one had the setting too.

**Fix.** The transaction that follows a remotely acknowledged one in the same epoch waits for the bucket when it begins, whatever its topics. Distrusting every
reloaded commit instead would have aborted committed transactions.

**Test.** `TransactionIssuesTest.hidesATransactionThatWasNeverCommitted`.

**Cost.** Before KIP-890, that one transaction takes one or two PUTs longer for each request to the coordinator, and cannot begin during a store outage unless its producer restarts.
