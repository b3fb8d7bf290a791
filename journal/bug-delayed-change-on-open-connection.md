# A timed-out deletion or offset reset still took effect later (open)

**Found by** an independent tester (a model) of [the fix for delayed changes](bug-delayed-administrative-change.md).

**How it showed.** confluent-kafka's `delete_topics(request_timeout=3)` timed out on a paused broker, and deleted the re-created topic when that broker resumed. A timed-out `alterConsumerGroupOffsets` of the Java client replaced a later commit.

**Cause.** librdkafka keeps the connection open until `socket.timeout.ms`, so it answers the broker's probe. OffsetCommit is not probed, and commits are ordered only within one client id.

**Fix.** None was attempted, for lack of time. The broker could refuse a change that has waited in its socket for longer than its timeout, and probe a commit without a member id.

**Test.** `AbandonedChangeTest.keepsARecreatedTopicAfterADelayedDeletionOnAnOpenConnection` and `dropsResetOfGroupOffsets` are expected to fail.
