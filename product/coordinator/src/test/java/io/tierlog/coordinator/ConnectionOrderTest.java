package io.tierlog.coordinator;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.coordinator.membership.RequestOrigin;
import io.tierlog.coordinator.participant.ProducerIdentity;
import io.tierlog.coordinator.state.CommitSender;
import io.tierlog.simulatedio.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Delayed requests that reach a coordinator which has no record of their sender's newer connection. */
class ConnectionOrderTest {
    private final FakeBroker broker = new FakeBroker(1, CoordinatorConfig.createDefault(Duration.ofDays(400), 1 << 20));
    private final long oldConnectionNanos = broker.openConnection();

    @Test
    void refusesCommitOfConnectionThatPrecedesLoad() {
        broker.await(broker.commitOffset("billing", 20));
        broker.failOver();
        broker.fixedConnectionNanos = oldConnectionNanos;
        assertThat(broker.awaitRefusal(broker.commitOffset("billing", 10))).isEqualTo(Errors.NETWORK_EXCEPTION);
        broker.await(broker.commitOffset("new-group", 1));
        assertThat(broker.await(broker.fetchOffset("billing"))).isEqualTo(20);
    }

    @Test
    void refusesCommitAfterEvictionOfNewerConnectionButServesActiveOne() {
        broker.runFor(1);
        broker.await(broker.commitOffset("billing", 20));
        for (int index = 0; index < 100; index++) {
            broker.fixedConnectionNanos = null;
            broker.await(broker.commitOffset("short-lived", index));
            broker.fixedConnectionNanos = oldConnectionNanos;
            broker.await(broker.commitOffset("active", index));
        }
        assertThat(broker.awaitRefusal(broker.commitOffset("billing", 10))).isEqualTo(Errors.NETWORK_EXCEPTION);
    }

    @Test
    void refusesJoinOfConnectionThatPrecedesLoad() {
        broker.runFor(1);
        broker.await(sendJoin(broker.openConnection()));
        broker.failOver();

        assertThat(broker.awaitRefusal(sendJoin(oldConnectionNanos))).isEqualTo(Errors.NETWORK_EXCEPTION);
        assertThat(broker.await(sendJoin(broker.openConnection())).memberEpoch())
                .isPositive();
    }

    @Test
    @ExpectedFailure("A join that arrives after its member has left adds the member again")
    void refusesDelayedJoinOfAMemberThatHasLeft() {
        broker.runFor(1);
        long connectionNanos = broker.openConnection();
        broker.await(sendJoin(connectionNanos));
        broker.await(broker.coordinator.handleConsumerHeartbeat(
                new RequestOrigin("client", "/host", (short) 1, _ -> true, connectionNanos),
                new ConsumerGroupHeartbeatRequestData()
                        .setGroupId("billing")
                        .setMemberId("member")
                        .setMemberEpoch(-1)));

        var join = sendJoin(oldConnectionNanos);
        broker.runFor(1000);

        assertThat(join).isDone();
        assertPromise(() -> assertThat(join).isCompletedExceptionally());
    }

    private CompletableFuture<ConsumerGroupHeartbeatResponseData> sendJoin(long connectionNanos) {
        return broker.coordinator.handleConsumerHeartbeat(
                new RequestOrigin("client", "/host", (short) 1, _ -> true, connectionNanos),
                new ConsumerGroupHeartbeatRequestData()
                        .setGroupId("billing")
                        .setMemberId("member")
                        .setRebalanceTimeoutMs(300_000)
                        .setSubscribedTopicNames(List.of("scans")));
    }

    @Test
    void refusesEveryEndOnConnectionThatPrecedesLoad() {
        FakeProducer producer = beginSecondTransaction();
        broker.failOver();
        broker.fixedConnectionNanos = oldConnectionNanos;

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(broker.awaitRefusal(producer.sendEnd(false))).isEqualTo(Errors.NETWORK_EXCEPTION);
        }

        broker.fixedConnectionNanos = null;
        producer.endTransaction(true);
        broker.runFor(1000);
        assertThat(broker.await(broker.fetchOffset("billing"))).isEqualTo(5);
    }

    /** An abort without participants is refused and starts no new transaction number, so even the first one can have a predecessor. */
    @Test
    void refusesEndOfFirstTransactionOnConnectionThatPrecedesLoad() {
        FakeProducer producer =
                createProducerWithoutKip890().addOffsetsPartition().stageOffset("billing", 5);
        broker.failOver();
        broker.fixedConnectionNanos = oldConnectionNanos;

        assertThat(broker.awaitRefusal(producer.sendEnd(false))).isEqualTo(Errors.NETWORK_EXCEPTION);
        assertThat(broker.awaitRefusal(producer.sendEnd(true))).isEqualTo(Errors.NETWORK_EXCEPTION);
    }

    @Test
    void refusesInitializationOnConnectionThatPrecedesLoadDuringFirstTransaction() {
        FakeProducer producer = createProducerWithoutKip890().addOffsetsPartition();
        broker.failOver();
        broker.fixedConnectionNanos = oldConnectionNanos;

        assertThat(broker.awaitRefusal(producer.sendInit(ProducerIdentity.NONE)))
                .isEqualTo(Errors.CONCURRENT_TRANSACTIONS);
    }

    @Test
    @ExpectedFailure("A new coordinator cannot distinguish a current EndTxn on an older connection from a delayed one")
    void commitsSecondTransactionOnConnectionThatPrecedesLoad() {
        FakeProducer producer = beginSecondTransaction();
        broker.failOver();
        broker.fixedConnectionNanos = oldConnectionNanos;

        assertAcceptance(producer.sendEnd(true));
    }

    @Test
    @ExpectedFailure(
            "A new coordinator cannot distinguish a current TxnOffsetCommit on an older connection from a delayed one")
    void stagesOffsetOnConnectionThatPrecedesLoad() {
        FakeProducer producer = beginSecondTransaction();
        broker.failOver();
        producer.addOffsetsPartition();
        broker.fixedConnectionNanos = oldConnectionNanos;

        assertAcceptance(producer.sendOffset("billing", 0, 6));
    }

    /** The AdminClient and the consumers of librdkafka have one default client id, and the former does not repeat a request. */
    @Test
    @ExpectedFailure(
            "A reset on an older connection is refused after a commit of another client with the same client id")
    void resetsOffsetOfNewerClientWithEqualClientId() {
        broker.runFor(1);
        broker.await(broker.commitOffset("billing", 7));
        broker.fixedConnectionNanos = oldConnectionNanos;

        assertAcceptance(broker.commitOffset("billing", 0));
    }

    private void assertAcceptance(CompletableFuture<?> response) {
        broker.runFor(1000);
        assertThat(response).isDone();
        if (response.isCompletedExceptionally()) {
            assertThat(broker.awaitRefusal(response)).isEqualTo(Errors.NETWORK_EXCEPTION);
        }
        assertPromise(() -> assertThat(response).isCompleted());
    }

    private FakeProducer createProducerWithoutKip890() {
        FakeProducer producer = new FakeProducer(broker, "writer");
        producer.usesKip890 = false;
        return producer;
    }

    private FakeProducer beginSecondTransaction() {
        FakeProducer producer = createProducerWithoutKip890();
        producer.addOffsetsPartition().stageOffset("billing", 4).endTransaction(true);
        broker.runFor(1000);
        return producer.addOffsetsPartition().stageOffset("billing", 5);
    }

    @Test
    void refusesDelayedTransactionalOffsetOfAnotherPartition() {
        broker.runFor(1);
        FakeProducer producer = new FakeProducer(broker, "writer").stageOffset("billing", 5);
        broker.fixedConnectionNanos = oldConnectionNanos;

        assertThat(broker.awaitRefusal(producer.sendOffset("billing", 1, 500))).isEqualTo(Errors.NETWORK_EXCEPTION);
    }

    /** KafkaJS keeps its connection after a timeout, and aborts through the transaction coordinator's. */
    @Test
    void commitsNoOffsetOfAnAbortedTransaction() {
        broker.await(broker.commitOffset("billing", 10));
        broker.fixedConnectionNanos = broker.openConnection();
        FakeProducer producer = new FakeProducer(broker, "writer");
        producer.usesKip890 = false;
        producer.addOffsetsPartition().endTransaction(false);
        broker.runFor(1000);
        producer.addOffsetsPartition();

        producer.sendOffset("billing", 0, 500);
        broker.runFor(1000);
        broker.await(producer.sendOffset("billing", 1, 20));
        producer.endTransaction(true);
        broker.runFor(1000);

        assertThat(broker.await(broker.fetchOffset("billing"))).isEqualTo(10);
    }

    @Test
    void commitsNoDelayedSecondOffsetOfAnAbortedTransaction() {
        broker.await(broker.commitOffset("billing", 10));
        broker.fixedConnectionNanos = broker.openConnection();
        FakeProducer producer = new FakeProducer(broker, "writer");
        producer.usesKip890 = false;
        producer.addOffsetsPartition().stageOffset("billing", 400).endTransaction(false);
        broker.runFor(1000);
        producer.addOffsetsPartition();

        producer.sendOffset("billing", 0, 500);
        broker.runFor(1000);
        broker.await(producer.sendOffset("billing", 1, 20));
        producer.endTransaction(true);
        broker.runFor(1000);

        assertThat(broker.await(broker.fetchOffset("billing"))).isEqualTo(10);
    }

    @Test
    @ExpectedFailure("An abort refuses only one of several delayed TxnOffsetCommit requests of its transaction")
    void commitsNoneOfTwoDelayedOffsetsOfAnAbortedTransaction() {
        broker.await(broker.commitOffset("billing", 10));
        broker.fixedConnectionNanos = broker.openConnection();
        FakeProducer producer = new FakeProducer(broker, "writer");
        producer.usesKip890 = false;
        producer.addOffsetsPartition().addOffsetsPartition().endTransaction(false);
        broker.runFor(1000);
        producer.addOffsetsPartition();

        producer.sendOffset("billing", 0, 400);
        producer.sendOffset("billing", 0, 500);
        broker.runFor(1000);
        broker.await(producer.sendOffset("billing", 1, 20));
        producer.endTransaction(true);
        broker.runFor(1000);

        long offset = broker.await(broker.fetchOffset("billing"));
        assertPromise(() -> assertThat(offset).isEqualTo(10));
    }

    @Test
    void refusesOnlyOneOffsetForEachAbort() {
        FakeProducer producer = new FakeProducer(broker, "writer");
        producer.usesKip890 = false;
        producer.addOffsetsPartition().stageOffset("billing", 5).endTransaction(false);
        producer.addOffsetsPartition().endTransaction(false);
        producer.addOffsetsPartition();

        for (int abortIndex = 0; abortIndex < 2; abortIndex++) {
            assertThat(broker.awaitRefusal(producer.sendOffset("billing", 0, 6)))
                    .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
        }
        producer.stageOffset("billing", 6).endTransaction(true);
        producer.addOffsetsPartition().stageOffset("billing", 7).endTransaction(true);
        broker.runFor(1000);

        assertThat(broker.await(broker.fetchOffset("billing"))).isEqualTo(7);
    }

    @Test
    void keepsACommitThatFollowsTheRetryOfADeletionAcrossALoad() {
        broker.await(broker.commitOffset("billing", 5));
        broker.await(broker.coordinator.deleteGroup("billing", broker.createSender()));
        broker.await(broker.commitOffset("billing", 20));
        broker.failOver();

        broker.coordinator.deleteGroup("billing", new CommitSender("client", null, oldConnectionNanos));
        broker.runFor(1000);

        assertThat(broker.await(broker.fetchOffset("billing"))).isEqualTo(20);
    }
}
