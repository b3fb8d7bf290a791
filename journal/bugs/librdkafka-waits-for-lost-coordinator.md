# A librdkafka transaction hung after its group coordinator was killed

**Found by** `TransactionalClientsTest`, whose application then worked around it.

**How it showed.** `send_offsets_to_transaction` neither returned nor failed, whatever its timeout.

**Cause.** librdkafka 2.14 ends the thread of a broker that leaves the metadata, but keeps it as the cached group coordinator. It looks for another one only when one of its connections changes its
state, which may never happen. See [the earlier entry](../transactions.md#faults-found).

**Fix.** The transaction coordinator's broker causes such a change: it closes the producer's connection if no request follows AddOffsetsToTxn within 5 s. That applies only to clients that
name themselves `librdkafka` or `confluent-kafka-*`.

**Test.** `LibrdkafkaIssuesTest.continuesTransactionsAfterTheGroupCoordinatorIsKilled`. It now lets the client's connections settle first. Without the fix the call did not return within two minutes; the
earlier version of the test could miss the defect.

**Cost.** A producer that waits for more than 5 s between its offsets and its commit reconnects once.

**What remains.** A binding that sets another software name is not covered. The connection is closed once, so a hang that begins later than 5 s after AddOffsetsToTxn is not ended, and the test application keeps its workaround.

**Expected to fail.** `LibrdkafkaIssuesTest.continuesTransactionsOfABindingWithAnotherSoftwareName`.
