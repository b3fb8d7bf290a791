package io.tierlog.simulation.knownissues;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.common.protocol.Errors;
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

        assertThat(offset.orElse(0L)).as("offset of the retry").isZero();
    }

    @Test
    void storesNoDeletedBatchAgainAfterTheLossOfEveryDisk() {
        MemoryRecords batch = createBatch(producerId, 0, "retried");
        assertThat(tryProduceBatch(orders, batch)).isPresent();
        purgeFirstRecord();
        eraseBrokers(FIRST_BROKERS);
        recoverPartitions();

        Optional<Long> offset = tryProduceBatch(orders, batch);

        assertThat(offset.orElse(0L)).as("offset of the retry").isZero();
    }

    @Test
    void storesNoExpiredBatchAgainAfterTheReplayOfLaterOnes() {
        MemoryRecords batch = createBatch(producerId, 0, "retried");
        assertThat(tryProduceBatch(orders, batch)).contains(0L);
        cluster.flushPartition(orders, false);
        changeSettings(orders, Map.of("retention.ms", "1000"));
        runForSeconds(3);
        sendToController(new ControllerRequest.PurgeTopic(orders.topicId()));
        simulation.runUntil(() -> getRemoteLog(orders).segments().isEmpty());
        changeSettings(orders, Map.of("retention.ms", "-1"));
        produceValue(orders, "replayed");
        eraseBrokers(FIRST_BROKERS);
        recoverPartitions();

        assertThat(tryProduceBatch(orders, batch)).contains(0L);
        assertThat(tryProduceBatch(orders, createBatch(producerId, 1, "next")).orElseThrow())
                .isGreaterThan(1);
        assertThat(getRemoteLog(orders).savedProducers()).isNull();
    }

    @Test
    void storesADeletedBatchThatIsLostInAGapAsANewOne() {
        MemoryRecords first = createBatch(producerId, 0, "uploaded");
        assertThat(tryProduceBatch(orders, first)).contains(0L);
        purgeFirstRecord();
        changeSettings(orders, LOCAL_ACK);
        runForSeconds(10);
        store.setOutage(true);
        MemoryRecords lost = createBatch(producerId, 1, "lost");
        assertThat(tryProduceBatch(orders, lost)).contains(1L);
        cluster.awaitLeaderCall(orders, service -> service.deleteRecords(orders, -1, 2, 2_000));
        eraseBrokers(FIRST_BROKERS);
        recoverPartitions();

        assertThat(tryProduceBatch(orders, first)).contains(0L);
        assertThat(tryProduceBatch(orders, lost).orElseThrow()).isGreaterThan(1);
    }

    @Test
    void acceptsNoBatchBeforeAFirstOneThatItsLeaderRefusedTwice() {
        sendToController(new ControllerRequest.DeleteTopic(orders.topicId()));
        orders = createTopic("orders", FIRST_BROKERS, Map.of());
        MemoryRecords first = createBatch(producerId, 10, "first");
        MemoryRecords second = createBatch(producerId, 11, "second");

        assertThat(sendTwiceAfterRefusal(first, second)).containsOnly(Errors.LEADER_NOT_AVAILABLE);

        long firstOffset = getRemoteLog(orders).firstOffset();
        assertThat(tryProduceBatch(orders, first)).contains(firstOffset);
        assertThat(tryProduceBatch(orders, second)).contains(firstOffset + 1);
    }

    @Test
    void reportsNoSequenceGapWhileTheMissingBatchIsRefused() {
        assertThat(tryProduceBatch(orders, createBatch(producerId, 0, "first"))).contains(0L);

        assertThat(sendTwiceAfterRefusal(createBatch(producerId, 1, "second"), createBatch(producerId, 2, "third")))
                .containsOnly(Errors.LEADER_NOT_AVAILABLE);
    }

    @Test
    @ExpectedFailure(
            "The second attempt of a later batch is accepted if only another broker has received the first batch")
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
    void keepsProducerStateThatWasWrittenAfterALongTimeWithoutMetadata() {
        Duration expiration = Duration.ofMinutes(3);
        changeSettings(orders, LOCAL_ACK);
        killBrokers(FIRST_BROKERS);
        cluster.getBrokers().forEach(broker -> broker.setProducerExpiration(expiration));
        recoverPartitions();
        produceValue(orders, "first");
        runForSeconds(30);
        int leaderId = getState(orders).leaderId();
        disconnectFromControllers(ALL_BROKERS);
        simulation.runFor(expiration.plusMinutes(1));
        MemoryRecords batch = createBatch(producerId, 0, "retried");
        long originalOffset = simulation.await(sendBatch(cluster.connectToBroker(leaderId), orders, batch, true));
        simulation.getNetwork().healAll();
        simulation.runFor(expiration.dividedBy(2));

        long offset = tryProduceBatch(orders, batch).orElseThrow();

        assertThat(offset).as("offset of the retry").isEqualTo(originalOffset);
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

    /** Returns the errors of {@code later} in two attempts, in which the ISR regains its minimum size between both batches. */
    private List<Errors> sendTwiceAfterRefusal(MemoryRecords earlier, MemoryRecords later) {
        killBrokers(List.of(3));
        List<Errors> errors = new ArrayList<>();
        for (int attempt = 0; attempt < 2; attempt++) {
            setMinIsrSize(3);
            assertThat(sendForError(earlier)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
            setMinIsrSize(2);
            errors.add(sendForError(later));
        }
        return errors;
    }

    private void setMinIsrSize(int size) {
        sendToController(new ControllerRequest.AlterTopicSettings(
                orders.topicId(),
                new TreeMap<>(Map.of("min.insync.replicas", Integer.toString(size))),
                List.of(),
                false,
                false));
        runForSeconds(2);
    }

    private Errors sendForError(MemoryRecords batch) {
        return simulation.await(sendBatch(cluster.connectToLeader(orders), orders, batch, true)
                .handle((_, failure) ->
                        failure == null ? Errors.NONE : ((RequestException) Futures.unwrapCause(failure)).getError()));
    }

    private void purgeFirstRecord() {
        cluster.flushPartition(orders, false);
        cluster.awaitLeaderCall(orders, service -> service.deleteRecords(orders, -1, 1, 2_000));
        sendToController(new ControllerRequest.PurgeTopic(orders.topicId()));
        runForSeconds(30);
    }
}
