package io.tierlog.simulation.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.simulatedio.ExpectedFailures;
import io.tierlog.simulatedio.SimulatedDisk;
import io.tierlog.simulatedio.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With {@code remote.ack.enable}, a replica serves a record once the bucket has it or, after 5 s without that, the metadata log has its offset. Broker 1 leads. */
class WitnessedReadTest extends KnownIssueFixture {
    private PartitionId orders;

    @BeforeEach
    void createOrders() {
        store.setLatency(Duration.ofMillis(30), Duration.ofMillis(30));
        orders = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        produceValue(orders, "first");
        runForSeconds(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void wakesAFetchWithinTwoPutsWithoutAQuorum(int brokerId) {
        cluster.getControllers().getNodes().forEach(SimulatedNode::crash);

        assertThat(measureRead(brokerId, 1)).isLessThan(Duration.ofMillis(150));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void wakesAFetchWithinASecondInAStoreOutage(int brokerId) {
        beginStoreOutage(brokerId);

        assertThat(measureRead(brokerId, 2)).isLessThan(Duration.ofSeconds(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void losesNoRecordThatWasReadWhileItsPutWasRetried(int brokerId) {
        store.setOutage(true);
        simulation.await(sendBatch(cluster.connectToBroker(1), orders, createBatch("second"), false));
        runForSeconds(4);
        Map<Long, String> readValues = fetchFrom(brokerId, 0);
        assertThat(readValues).containsKey(0L);

        eraseBrokers(FIRST_BROKERS);
        recoverPartitions();

        assertThat(consumeValues(orders)).containsAllEntriesOf(readValues);
    }

    @Test
    void listsNoOffsetWhileItsPutIsRetried() {
        store.setOutage(true);
        simulation.await(sendBatch(cluster.connectToBroker(1), orders, createBatch("second"), false));

        CompletableFuture<Long> offset = listOffset(ListOffsetsRequest.LATEST_TIMESTAMP);
        runForSeconds(4);
        assertThat(offset).isNotDone();
        runForSeconds(2);

        assertThat(offset).isCompletedWithValue(2L);
    }

    @Test
    void servesStoredRecordsAfterARestartInAStoreOutage() {
        runForSeconds(5);
        store.setOutage(true);
        killBrokers(List.of(2));
        startBrokers(List.of(2));
        runForSeconds(10);
        killBrokers(List.of(1));
        simulation.runUntil(() -> getState(orders).leaderId() > 1);

        assertThat(consumeValues(orders)).containsOnlyKeys(0L);
    }

    /** No replica has a witnessed offset, and the leader waits for a snapshot. */
    @Test
    void servesStoredRecordsAfterRemoteAckIsEnabledInAStoreOutage() {
        PartitionId scans = createTopic("scans", FIRST_BROKERS, LOCAL_ACK);
        produceValue(scans, "first");
        runForSeconds(5);
        store.setOutage(true);
        changeSettings(scans, REMOTE_ACK);

        assertThat(consumeValues(scans)).containsOnlyKeys(0L);
    }

    /** The successor inherits the age of its predecessor's backlog, but has not tried an upload itself. */
    @Test
    void waitsForTheUploadOfANewLeaderFor5Seconds() {
        beginStoreOutage(1);
        killBrokers(List.of(1));
        simulation.runUntil(() -> getState(orders).leaderId() > 1);
        int leaderId = getState(orders).leaderId();
        runForSeconds(1);
        simulation.await(sendBatch(cluster.connectToBroker(leaderId), orders, createBatch("third"), false));
        runForSeconds(1);
        assertThat(fetchFrom(leaderId, 1)).containsOnlyKeys(1L);
        // This fetch waits for 2 s.
        assertThat(fetchFrom(leaderId, 2)).isEmpty();

        assertThat(fetchFrom(leaderId, 2)).containsOnlyKeys(2L);
    }

    @Test
    @ExpectedFailure("An unacknowledged record that was read during a store outage is lost with every disk")
    void losesNoRecordThatWasReadInAStoreOutage() {
        beginStoreOutage(1);

        eraseBrokers(FIRST_BROKERS);
        recoverPartitions();

        Map<Long, String> values = consumeValues(orders);
        ExpectedFailures.assertPromise(() -> assertThat(values).containsKey(1L));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void servesOnlyEarlierRecordsWithoutAQuorumAndTheStore(int brokerId) {
        cluster.getControllers().getNodes().forEach(SimulatedNode::crash);
        store.setOutage(true);
        simulation.await(sendBatch(cluster.connectToBroker(1), orders, createBatch("second"), false));
        runForSeconds(8);
        assertThat(fetchFrom(brokerId, 0)).containsOnlyKeys(0L);
        assertThat(fetchFrom(brokerId, 1)).isEmpty();

        store.clearFaults();
        runForSeconds(3);

        assertThat(fetchFrom(brokerId, 0)).containsOnlyKeys(0L, 1L);
    }

    @ParameterizedTest
    @ValueSource(longs = {ListOffsetsRequest.LATEST_TIMESTAMP, 1000})
    void listsNoOffsetThatOnlyTheDisksHave(long timestamp) {
        cluster.getControllers().getNodes().forEach(SimulatedNode::crash);
        store.setOutage(true);
        MemoryRecords batch = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(1000, new byte[1]));
        simulation.await(sendBatch(cluster.connectToBroker(1), orders, batch, false));
        runForSeconds(1);

        CompletableFuture<Long> offset = listOffset(timestamp);
        runForSeconds(8);
        assertThat(offset).isNotDone();
        store.clearFaults();

        assertThat(simulation.await(offset)).isEqualTo(timestamp < 0 ? 2 : 1);
    }

    @Test
    @ExpectedFailure("After a restore with old disks, an offset that was read during a store outage is used again")
    void reusesNoOffsetThatOnlyTheLostMetadataHadWitnessed() {
        runForSeconds(5);
        List<SimulatedDisk.Snapshot> oldDisks = FIRST_BROKERS.stream()
                .map(brokerId -> getNode(brokerId).getDisk().takeSnapshot())
                .toList();
        beginStoreOutage(1);
        killBrokers(FIRST_BROKERS);
        FIRST_BROKERS.forEach(brokerId -> getNode(brokerId).getDisk().restoreSnapshot(oldDisks.get(brokerId - 1)));
        restoreControllers();
        recoverPartitions();

        long offset = produceValue(orders, "later");
        ExpectedFailures.assertPromise(() -> assertThat(offset).isGreaterThan(1));
    }

    /** Writes offset 1 at the start of an outage, and reads it 5.5 s later. */
    private void beginStoreOutage(int brokerId) {
        store.setOutage(true);
        sendBatch(cluster.connectToBroker(1), orders, createBatch("second"), false);
        simulation.runFor(Duration.ofMillis(5_500));
        assertThat(fetchFrom(brokerId, 0)).containsOnlyKeys(0L, 1L);
    }

    private CompletableFuture<Long> listOffset(long timestamp) {
        return cluster.connectToBroker(1)
                .callBroker(service -> service.listOffset(orders, -1, timestamp, 30_000), Duration.ofSeconds(30))
                .thenApply(listed -> listed.offset());
    }

    /** Writes {@code offset} with {@code acks=1}, so that no producer waits for the bucket. */
    private Duration measureRead(int brokerId, long offset) {
        long startNanos = simulation.getNowNanos();
        sendBatch(cluster.connectToBroker(1), orders, createBatch("next"), false);
        assertThat(fetchFrom(brokerId, offset)).containsOnlyKeys(offset);
        return Duration.ofNanos(simulation.getNowNanos() - startNanos);
    }

    private Map<Long, String> fetchFrom(int brokerId, long offset) {
        return simulation.await(cluster.connectToBroker(brokerId)
                .callBroker(
                        service -> fetchValues(service, orders, offset, brokerId == 1 ? "" : "rack"),
                        Duration.ofSeconds(3)));
    }
}
