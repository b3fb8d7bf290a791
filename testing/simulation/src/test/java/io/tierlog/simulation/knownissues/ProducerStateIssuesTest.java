package io.tierlog.simulation.knownissues;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.ExpectedFailure;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Open bugs of idempotent producers whose state a partition lacks. */
class ProducerStateIssuesTest extends KnownIssueFixture {
    private PartitionId orders;
    private long producerId;

    @BeforeEach
    void createProducer() {
        orders = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        producerId =
                sendToController(new ControllerRequest.AllocateProducerIds()).firstId();
    }

    @Test
    @ExpectedFailure("After the loss of every disk, only the newest producers of the last object have state")
    void storesARetryOnceAfterTheLossOfEveryDisk() {
        MemoryRecords batch = createBatch(producerId, 0, "retried");
        assertThat(tryProduceBatch(orders, batch)).isPresent();
        for (int index = 1; index <= 400; index++) {
            assertThat(tryProduceBatch(orders, createBatch(producerId + index, 0, "other")))
                    .isPresent();
        }
        cluster.flushPartition(orders, false);
        eraseBrokers(FIRST_BROKERS);
        recoverPartitions();

        Optional<Long> offset = tryProduceBatch(orders, batch);

        assertPromise(
                () -> assertThat(offset.orElse(0L)).as("offset of the retry").isZero());
    }

    @Test
    @ExpectedFailure("No producer state remains if every disk is lost after every object was deleted")
    void storesNoDeletedBatchAgainAfterTheLossOfEveryDisk() {
        MemoryRecords batch = createBatch(producerId, 0, "retried");
        assertThat(tryProduceBatch(orders, batch)).isPresent();
        purgeFirstRecord();
        eraseBrokers(FIRST_BROKERS);
        recoverPartitions();

        Optional<Long> offset = tryProduceBatch(orders, batch);

        assertPromise(
                () -> assertThat(offset.orElse(0L)).as("offset of the retry").isZero());
    }

    @Test
    @ExpectedFailure(
            "The second attempt of a later batch is accepted while the first batch has not reached the sequence check")
    void acceptsNoBatchBeforeAFirstOneThatWasRefusedTwice() {
        sendToController(new ControllerRequest.DeleteTopic(orders.topicId()));
        orders = createTopic("orders", FIRST_BROKERS, Map.of());
        MemoryRecords first = createBatch(producerId, 10, "first");
        MemoryRecords second = createBatch(producerId, 11, "second");
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(awaitResult(sendBatch(cluster.connectToBroker(2), orders, first, true)))
                    .isEmpty();
            var _ = awaitResult(sendBatch(cluster.connectToBroker(1), orders, second, true));
        }
        var _ = tryProduceBatch(orders, first);
        assertThat(tryProduceBatch(orders, second)).isPresent();

        Map<Long, String> values = consumeValues(orders);
        assertPromise(() -> assertThat(values.values()).containsExactly("first", "second"));
    }

    @Test
    @ExpectedFailure(
            "A broker without metadata stamps producer state with its last cluster time, so the state expires early")
    void keepsProducerStateThatWasWrittenAfterALongTimeWithoutMetadata() {
        Duration expiration = Duration.ofMinutes(3);
        changeSettings(orders, LOCAL_ACK);
        killBrokers(FIRST_BROKERS);
        cluster.getBrokers().forEach(broker -> broker.setProducerExpiration(expiration));
        recoverPartitions();
        produceValue(orders, "first");
        runForSeconds(30);
        int leaderId = getState(orders).leaderId();
        disconnectFromControllers(FIRST_BROKERS);
        simulation.runFor(expiration.plusMinutes(1));
        MemoryRecords batch = createBatch(producerId, 0, "retried");
        long originalOffset = simulation.await(sendBatch(cluster.connectToBroker(leaderId), orders, batch, true));
        simulation.getNetwork().healAll();
        simulation.runFor(expiration.dividedBy(2));

        long offset = tryProduceBatch(orders, batch).orElseThrow();

        assertPromise(() -> assertThat(offset).as("offset of the retry").isEqualTo(originalOffset));
    }

    @Test
    @ExpectedFailure(
            "Other records with a reused sequence and the same timestamp count as a duplicate of a deleted batch")
    void acknowledgesNoOtherRecordAsADuplicateOfADeletedBatch() {
        assertThat(tryProduceBatch(orders, createBatch(producerId, 0, "first"))).contains(0L);
        purgeFirstRecord();

        Optional<Long> offset = tryProduceBatch(orders, createBatch(producerId, 0, "other"));

        assertPromise(() -> assertThat(offset).isNotEqualTo(Optional.of(0L)));
    }

    private void purgeFirstRecord() {
        cluster.flushPartition(orders, false);
        cluster.awaitLeaderCall(orders, service -> service.deleteRecords(orders, -1, 1, 2_000));
        sendToController(new ControllerRequest.PurgeTopic(orders.topicId()));
        runForSeconds(30);
    }
}
