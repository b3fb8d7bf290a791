# A timed-out deletion or offset reset still took effect later

**Found by** an independent tester (a model) of [the fix for delayed changes](delayed-administrative-change.md).

**How it showed.** confluent-kafka's `delete_topics(request_timeout=3)` timed out on a paused broker, and deleted the re-created topic when that broker resumed. A timed-out `alterConsumerGroupOffsets` of the Java client replaced a later commit.

**Cause.** librdkafka keeps the connection open until `socket.timeout.ms`, so it answers the broker's probe. Nothing ordered a change that waited in a socket, or in a broker without a controller, against later ones.
OffsetCommit was not probed, and commits are ordered only within one client id.

**Fix.**
- Each connection keeps a lower bound on the arrival of its waiting input (`InputArrival`), from the last times at which its event loop ran. A change carries that bound to the controller, in cluster time.
- The controller (`RecentChanges`) refuses it with `NOT_CONTROLLER` if another connection has changed the same resource over 1 s later. The check is part of the decision, so it covers every wait inside the cluster.
  The table is in memory. A new active controller assumes that every resource changed at the last audited entry, so a change that waited only for a quorum passes.
  The first version used the last entry of any kind. `LargeRequestTest` then failed once: a paused controller had advanced the time by 7 s before its next leadership.
- A request above 1 MiB, which cannot be probed, is dated by the previous request of its connection.
- An OffsetCommit without a generation is probed.

**Rejected.** Refusing every change that has waited for some time: most requests do not carry their client's timeout, and pipelined changes and those that wait for a quorum would fail without a conflict.
`tcpi_last_data_recv` dates the newest byte, and librdkafka sends further requests during the pause.

**Tests.** The three of `SupersededChangeTest` and `AbandonedChangeTest.dropsResetOfGroupOffsets` failed before the fix. `SupersededRequestTest` covers a change of the active controller, and changes that must pass.

**Cost.** A client that still waits after such a conflict gets an error, on which the Java client retries and librdkafka does not. A commit outside the membership waits for the probe, about 40 ms at most once in 500 ms.
The active controller keeps up to 100,000 resource names.

**A revocation that found nothing.** A tester of this fix (a model) let a grant time out on a paused broker, and revoked it through another one. The grant then took effect, because only successful changes were recorded.
Rejected ones now count too, DeleteAcls reaches the controller even without a match, and every removal of ACLs supersedes every delayed addition. Two tests of `SupersededRequestTest` failed before that.
That rule was too broad, and was [replaced by a comparison with the filters](unrelated-acl-removal-fails-grants.md).
A deletion of an unknown topic still does not reach the controller, so a delayed creation can follow it.

**Remains.** Changes less than 1.5 s after the arrival can count as concurrent. A change of group offsets above 1 MiB is not probed.
A request that the network or a proxy delays on a connection that stays open cannot be detected: the broker receives the same bytes at the same times as from a client that sends it at that moment, for which it must succeed.
Dating every request by its predecessor would refuse it, but also a plain deletion by a long-lived librdkafka client of a topic that another client has created.
`AbandonedChangeTest.keepsARecreatedTopicAfterADelayedDeletionOnAnOpenConnection` shows this, and is expected to fail.
