# A timed-out administrative change undid later ones

**Found by** an independent tester (a model) of the core. The packets of an AlterConfigs or DeleteTopics request were lost, and the operator repeated the call and then reversed it. The kernel retransmitted the
first request 11 s later, which restored a retention of one second, or deleted the topic that had been created again.

**Cause.** These requests have no sequence number, and a closed socket keeps retransmitting. The same held between a broker and the controller, which executed the requests of a session after any silence.

**Fix.**
- Before any administrative change, of the Kafka protocol or the operator API, `ConnectionProbe` sends the first byte of the response, which is 0, and waits for its TCP acknowledgement.
  A closed socket answers with a reset instead, and the request is dropped. This needs no state about earlier changes, so it holds across brokers and clients.
- The controller closes a broker's session whose next message follows a silence of over 3 s. The broker opens a new one, and repeats no change.

**Rejected.** An order by connection, as for [commits](delayed-offset-commit.md). Admin clients keep connections to several brokers, so a current request often has an older connection than the last change,
and not every admin client retries after a disconnect. Waiting for the FIN behind the request proves nothing, since it can be lost too.

**Tests.** `AbandonedChangeTest` and `DelayedChangeTest`. In the former the FIN arrives with the request, because dropping packets needs privileges.

**Cost.** A change waits for one round trip and the client's delayed acknowledgement (usually 40 ms on Linux), at most once in 500 ms on a connection. A broker reconnects after a pause of over 3 s.
A response of 16 MiB or more to a probed request closes the connection.

**Remains.** The probe shows only that the TCP peer's socket was open when the change started, or up to 500 ms earlier. It does not cover a client that keeps its connection after a timeout (KafkaJS), or a change that
waits inside the cluster after the probe. Behind a proxy, or without epoll, it detects only a close that has arrived. Requests above 1 MiB are not probed, because their responses can reach 16 MiB.
[A later fix](delayed-change-on-open-connection.md) covers most of these.

**Expected to fail.** `AbandonedChangeTest.keepsALaterCommitAfterADelayedLargeReset` and `SupersededChangeTest.refusesACreationThatWaitedDuringADeletionOfTheAbsentTopic`.
