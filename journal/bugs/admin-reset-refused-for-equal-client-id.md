# A librdkafka AdminClient cannot reset an offset of a newer client

**Found by** an independent tester (a model) of the clients. **Open.**

**How it showed.** An AdminClient was connected. A consumer without a membership committed an offset and closed. `alter_consumer_group_offsets` for that partition then failed with `_TRANSPORT`, in five of five calls.

**Cause.** Both have the default client id `rdkafka`, so the [guard against delayed commits](delayed-offset-commit.md) takes them for one sender, and closes the older connection. librdkafka does not repeat an admin request.

**Why it is not fixed.** The broker sees a commit without a member on a newer connection, and then one with the same client id and software name on an older connection. It sees the same if one consumer's commit is delayed, the consumer
commits again on a new connection, and the first request then arrives. Accepting that request replaces an acknowledged offset, which is worse than an error. These options were examined, and none was built:

| Option | Why not |
|---|---|
| Rely on the [probe of the socket](delayed-administrative-change.md) | It separates the two cases only on a direct connection to a broker. A proxy acknowledges it for a closed client, and the broker cannot detect a proxy |
| Forget a connection when it closes | A consumer can commit on the new connection and exit before its delayed request arrives |
| Accept a connection that has not committed yet | The delayed commit can be the first of its connection |
| A retriable error | The call would fail too, and the next pipelined commit of an abandoned connection would pass for the retry |

**Workaround.** The refused reset has no effect. Repeat the call, which uses a new connection, or give the AdminClient its own `client.id`.

**Test.** `ConnectionOrderTest.resetsOffsetOfNewerClientWithEqualClientId` is expected to fail.
