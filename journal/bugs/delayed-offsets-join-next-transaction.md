# The next transaction committed the offsets of an aborted one

**Found by** the model that fixed [delayed requests on abandoned connections](pipelined-request-passes-for-retry.md), from the client's code.

**How it showed.** A KafkaJS `sendOffsets` times out, the application aborts, and the network delivers the request during the next transaction. That one commits the offsets, so the group skips input.

**Cause.** Without KIP-890 both transactions have one epoch, and KafkaJS keeps the connection, so neither tells the requests apart.

**Fix.** A connection keeps its order, so the delayed request is the first TxnOffsetCommit after the abort. The group's coordinator therefore refuses one such request for each abort that keeps the epoch, with the retriable
`UNKNOWN_TOPIC_OR_PARTITION`. A client repeats a current request, and ignores the answer to one that has timed out.

**A failed version** refused after every abort, with `COORDINATOR_LOAD_IN_PROGRESS`. An independent tester (a model) found that KafkaJS then never committed offsets again: its list of retriable errors has that name, but its table of codes
has another, so it aborted and caused the next refusal.

**Test.** `ConnectionOrderTest.commitsNoOffsetOfAnAbortedTransaction` was an expected failure. `refusesOnlyOneOffsetForEachAbort` covers the retry. The tester's script with stock KafkaJS holds, also in a copy whose first `sendOffsets` is refused.

**Cost.** Without KIP-890, one retry after each abort of a transaction that has added offsets. About 100 bytes for each such producer.

**What remains.** The count is in memory, for 1,024 producers in each partition of `__consumer_offsets`; a new coordinator closes the older connections instead. [Several calls in one transaction](delayed-second-offsets-call.md) were covered later.
