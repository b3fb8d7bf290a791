# On a slow store, librdkafka could not commit with KIP-848

- **Found by** an independent tester (a model) of clients and connectors.
- **How it showed.** With PUTs of 1.2 s, half of a consumer's commits timed out, and it fell behind.
- **Cause.** librdkafka's timeout of a heartbeat is the advertised interval, 1 s. The response waited behind that of a commit, so the client closed the connection.
- **Fix.** For 60 s after a commit has waited more than 0.7 s, its offsets partition advertises 5 s to librdkafka, and to clients behind a reader, whose software is unknown.
- **Test.** `SlowCommitTest.advertisesALongerHeartbeatIntervalWhileCommitsAreSlow` failed before the fix.
- **Cost.** Meanwhile, each step of such a member's rebalance takes up to 5 s, as in Kafka, and its idle time is written twice for each heartbeat.
- **What remains.** A member learns of the interval only from a heartbeat that succeeds, so the first slow commits can still time out.
