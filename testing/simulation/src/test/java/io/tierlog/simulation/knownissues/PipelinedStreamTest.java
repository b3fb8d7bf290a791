package io.tierlog.simulation.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.TailStream;
import io.tierlog.objectformat.TailKey;
import io.tierlog.objectformat.TailPosition;
import io.tierlog.simulatedio.StoreCall;
import io.tierlog.simulatedio.StoreFault;
import io.tierlog.tiering.verify.TailListing;
import io.tierlog.tiering.verify.TailReport;
import io.tierlog.tiering.verify.TailStep;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Streams with PUTs that are overtaken, arrive late or never arrive. Broker 1 leads both partitions. */
class PipelinedStreamTest extends KnownIssueFixture {
    private PartitionId orders;
    private PartitionId invoices;
    private long streamId;

    @BeforeEach
    void createTopics() {
        orders = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        invoices = createTopic("invoices", FIRST_BROKERS, REMOTE_ACK);
        produceValue(orders, "first");
        produceValue(invoices, "first");
        runForSeconds(2);
        streamId = cluster.getImage().tail().streams().values().stream()
                .filter(stream -> stream.brokerId() == 1)
                .toList()
                .getLast()
                .streamId();
    }

    @Test
    void recoversRecordsThatWereAcknowledgedBeyondAnAbsentKey() {
        for (int index = 0; index < 20; index++) {
            produceValue(orders, "earlier");
        }
        String absentKey = holdNextKey();
        CompletableFuture<Long> repeated = sendValue(orders, "repeated");
        simulation.runFor(Duration.ofMillis(60));
        long offset = produceValue(orders, "later");
        assertThat(simulation.await(repeated)).isEqualTo(offset - 1);
        produceValue(orders, "last");
        assertThat(verifyStream()).isEmpty();

        eraseBrokers(FIRST_BROKERS);
        simulation.runUntil(() -> getStream().hasSeal());
        assertThat(store.getBucket().findObject(absentKey)).isNull();
        assertThat(verifyStream()).isEmpty();
        store.holdCalls(_ -> false);
        startBrokers(FIRST_BROKERS);
        recoverPartitions();

        assertThat(consumeValues(orders)).containsEntry(offset - 1, "repeated").containsEntry(offset, "later");
    }

    @Test
    void verifiesAStepWithTwoConcurrentGetsForEachObjectAndOneListing() {
        while (findNextSequence() < TailStep.MAX_OBJECT_COUNT) {
            List.of(sendValue(orders, "value"), sendValue(invoices, "value")).forEach(simulation::await);
        }
        List<StoreCall.Operation> operations = new ArrayList<>();
        store.addCallListener(call -> {
            if (call.nodeName().equals(getNode(4).getName())) {
                operations.add(call.operation());
            }
        });
        store.setLatency(Duration.ofMillis(30), Duration.ofMillis(30));
        long startNanos = simulation.getNowNanos();

        assertThat(verifyStream()).isEmpty();
        assertThat(operations).filteredOn(StoreCall.Operation.LIST::equals).hasSize(1);
        assertThat(operations).filteredOn(StoreCall.Operation.GET::equals).hasSize(2 * TailStep.MAX_OBJECT_COUNT);
        assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos))
                .isLessThan(Duration.ofMillis(30L * TailStep.MAX_OBJECT_COUNT));
    }

    /** With so few PUTs so far, no object repeats another. */
    @Test
    void sealsAnAbsentKeyAndKeepsWhatDoesNotDependOnIt() {
        String absentKey = holdNextKey();
        List<CompletableFuture<Long>> results = new ArrayList<>();
        for (PartitionId partitionId : List.of(orders, orders, invoices)) {
            results.add(sendValue(partitionId, "unacknowledged"));
            simulation.runFor(Duration.ofMillis(60));
        }
        assertThat(results).noneMatch(CompletableFuture::isDone);

        eraseBrokers(FIRST_BROKERS);
        simulation.runUntil(() -> getStream().hasSeal());
        store.releaseCalls();
        runForSeconds(1);
        assertThat(store.getBucket().findObject(absentKey)).isEmpty();
        assertThat(getStream().lacksLastObject()).isFalse();
        assertThat(verifyStream()).isEmpty();
        recoverPartitions();

        assertThat(consumeValues(orders).values()).containsExactly("first");
        assertThat(consumeValues(invoices).values()).containsExactly("first", "unacknowledged");
    }

    @Test
    void reportsAConfirmedObjectThatVanishesWithinTheLastWindow() {
        produceValue(orders, "vanished");
        String vanishedKey = formatKey(findNextSequence() - 1);
        produceValue(orders, "later");
        store.getBucket().removeObject(vanishedKey);

        eraseBrokers(FIRST_BROKERS);
        simulation.runUntil(() -> getStream().hasSeal());

        assertThat(cluster.getImage().tail().findSealedEnd(orders).endOffset()).isEqualTo(3);
        assertThat(verifyStream()).extracting(TailReport.Damage::key).containsExactly(vanishedKey);
    }

    @Test
    void sealsTheStreamOfAWriterThatIsFasterThanTheController() {
        store.setFaultInjector(call -> call.nodeName().startsWith("broker") ? StoreFault.NONE : StoreFault.DELAY);
        disconnectFromControllers(FIRST_BROKERS);
        List<CompletableFuture<Long>> results = new ArrayList<>();
        long startSequence = findNextSequence();
        while (!getStream().hasSeal()) {
            assertThat(results).hasSizeLessThan(3_000);
            results.add(sendValue(orders, "value"));
            simulation.runFor(Duration.ofMillis(20));
        }
        runForSeconds(3);

        assertThat(getStream().endSequence()).isGreaterThan(startSequence + 4 * TailPosition.WINDOW_SIZE);
        assertThat(results.stream().filter(result -> result.state() == CompletableFuture.State.SUCCESS))
                .isNotEmpty()
                .allMatch(result -> result.resultNow()
                        < cluster.getImage().tail().findSealedEnd(orders).endOffset());
    }

    private CompletableFuture<Long> sendValue(PartitionId partitionId, String value) {
        return sendBatch(cluster.connectToBroker(1), partitionId, createBatch(value), true);
    }

    /** Holds every attempt for the stream's next key, but no seal, and returns that key. */
    private String holdNextKey() {
        String key = formatKey(findNextSequence());
        store.holdCalls(call -> call.operation() == StoreCall.Operation.PUT
                && call.sizeBytes() > 0
                && call.key().equals(key));
        return key;
    }

    private long findNextSequence() {
        return store.getBucket().getKeys().stream()
                        .filter(key -> key.startsWith(
                                TailKey.formatStreamPrefix(cluster.getImage().clusterId(), getStream())))
                        .filter(key -> store.getBucket().findObject(key).length > 0)
                        .mapToLong(TailKey::parseSequence)
                        .max()
                        .orElseThrow()
                + 1;
    }

    private List<TailReport.Damage> verifyStream() {
        TailStep step = new TailStep(
                cluster.getBroker(4).findReadyBroker().getTiering().getVerifier(),
                cluster.getImage().clusterId(),
                () -> CompletableFuture.completedFuture(cluster.getImage()));
        long endSequence = findNextSequence();
        return LongStream.iterate(
                        0, sequence -> sequence < endSequence, sequence -> sequence + TailStep.MAX_OBJECT_COUNT)
                .mapToObj(sequence -> simulation.await(cluster.connectToBroker(4)
                        .callBroker(
                                _ -> step.verifyObjects(new TailListing.Range(streamId, sequence, endSequence)),
                                Duration.ofSeconds(30))))
                .flatMap(report -> report.damage().stream())
                .toList();
    }

    private String formatKey(long sequence) {
        return new TailKey(cluster.getImage().clusterId(), getStream(), sequence).formatKey();
    }

    private TailStream getStream() {
        return cluster.getImage().tail().getStream(streamId);
    }
}
