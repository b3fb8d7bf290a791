package io.tierlog.simulation.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.ReadAhead;
import io.tierlog.simulatedio.SimulatedDisk;
import io.tierlog.simulatedio.SimulatedNode;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * With {@code remote.ack.enable}, {@code read_uncommitted} gets committed records before the bucket has them, and their offsets never
 * get other records. Broker 1 leads, and offset 0 is stored.
 */
class ReadAheadTest extends KnownIssueFixture {
    private static final long SKIP_TARGET = 1 + ReadAhead.MARGIN;

    private PartitionId orders;

    @BeforeEach
    void createOrders() {
        store.setLatency(Duration.ofMillis(30), Duration.ofMillis(30));
        orders = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        produceValue(orders, "first");
        runForSeconds(5);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void servesARecordBeforeItsPutEnds(int brokerId) {
        store.setLatency(Duration.ofSeconds(1), Duration.ofSeconds(1));
        CompletableFuture<Long> acknowledgement =
                sendBatch(cluster.connectToBroker(1), orders, createBatch("second"), true);

        assertThat(fetchFrom(brokerId, 1, false)).containsOnlyKeys(1L);
        assertThat(acknowledgement).isNotDone();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void wakesACommittedFetchWithinTwoPutsWithoutAQuorum(int brokerId) {
        cluster.getControllers().getNodes().forEach(SimulatedNode::crash);
        long startNanos = simulation.getNowNanos();
        sendBatch(cluster.connectToBroker(1), orders, createBatch("second"), false);

        assertThat(fetchFrom(brokerId, 1, true)).containsOnlyKeys(1L);
        assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos))
                .isBetween(Duration.ofMillis(30), Duration.ofMillis(150));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void servesOnlyUncommittedReadsWithoutAQuorumAndTheStore(int brokerId) {
        writeUnstoredRecord();
        runForSeconds(8);

        assertThat(fetchFrom(brokerId, 0, false)).containsOnlyKeys(0L, 1L);
        assertThat(fetchFrom(brokerId, 0, true)).containsOnlyKeys(0L);
        assertThat(simulation.await(listOffset(1, false))).isEqualTo(2);
        assertThat(simulation.await(listOffset(1, true))).isEqualTo(1);
        store.clearFaults();
        runForSeconds(3);
        assertThat(fetchFrom(brokerId, 0, true)).containsOnlyKeys(0L, 1L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void stopsReadsAtTheMargin(int brokerId) {
        store.setOutage(true);
        SimpleRecord[] records = new SimpleRecord[256];
        Arrays.fill(records, new SimpleRecord(0, new byte[0]));
        for (int count = 0; count < ReadAhead.MARGIN; count += records.length) {
            MemoryRecords batch = MemoryRecords.withRecords(Compression.zstd().build(), records);
            simulation.await(sendBatch(cluster.connectToBroker(1), orders, batch, false));
        }
        runForSeconds(1);
        assertThat(simulation.await(sendBatch(cluster.connectToBroker(1), orders, createBatch("beyond"), false)))
                .isEqualTo(SKIP_TARGET);
        runForSeconds(8);

        assertThat(fetchFrom(brokerId, SKIP_TARGET - 1, false).keySet())
                .contains(SKIP_TARGET - 1)
                .doesNotContain(SKIP_TARGET);
        assertThat(fetchFrom(brokerId, SKIP_TARGET, false)).isEmpty();
        assertThat(simulation.await(listOffset(1, false))).isEqualTo(SKIP_TARGET);
        store.clearFaults();
        runForSeconds(10);
        assertThat(fetchFrom(brokerId, SKIP_TARGET, false)).containsEntry(SKIP_TARGET, "beyond");
    }

    @ParameterizedTest
    @ValueSource(longs = {ListOffsetsRequest.MAX_TIMESTAMP, 1000})
    void findsAnUnstoredRecordByTimeOnlyForUncommittedReads(long timestamp) {
        store.setOutage(true);
        MemoryRecords batch = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(1000, new byte[1]));
        simulation.await(sendBatch(cluster.connectToBroker(1), orders, batch, false));
        runForSeconds(8);

        assertThat(simulation.await(listOffset(1, timestamp, false))).isEqualTo(1);
        assertThat(simulation.await(listOffset(1, timestamp, true))).isEqualTo(timestamp < 0 ? 0 : -1);
        store.clearFaults();
        runForSeconds(3);
        assertThat(simulation.await(listOffset(1, timestamp, true))).isEqualTo(1);
    }

    @Test
    void servesInheritedButNoNewRecordsAfterAFailoverInAStoreOutage() {
        store.setOutage(true);
        simulation.await(sendBatch(cluster.connectToBroker(1), orders, createBatch("second"), false));
        runForSeconds(1);
        killBrokers(List.of(1));
        simulation.runUntil(() -> getState(orders).leaderId() > 1);
        int leaderId = getState(orders).leaderId();
        runForSeconds(1);
        simulation.await(sendBatch(cluster.connectToBroker(leaderId), orders, createBatch("third"), false));
        runForSeconds(8);

        assertThat(fetchFrom(leaderId, 1, false)).containsOnlyKeys(1L);
        assertThat(fetchFrom(leaderId, 2, false)).isEmpty();
        assertThat(simulation.await(listOffset(leaderId, false))).isEqualTo(2);
        store.clearFaults();
        runForSeconds(5);
        assertThat(fetchFrom(leaderId, 2, false)).containsOnlyKeys(2L);
    }

    @Test
    void keepsTheLatestOffsetWhenRemoteAckIsEnabledInAStoreOutage() {
        orders = createTopic("scans", FIRST_BROKERS, LOCAL_ACK);
        store.setOutage(true);
        produceValue(orders, "first");
        changeSettings(orders, REMOTE_ACK);

        assertThat(simulation.await(listOffset(1, false))).isEqualTo(1);
        assertThat(simulation.await(listOffset(1, true))).isEqualTo(1);
    }

    @Test
    void servesStoredRecordsAfterARestartInAStoreOutage() {
        store.setOutage(true);
        killBrokers(List.of(2));
        startBrokers(List.of(2));
        runForSeconds(10);
        killBrokers(List.of(1));
        simulation.runUntil(() -> getState(orders).leaderId() > 1);

        assertThat(consumeValues(orders)).containsOnlyKeys(0L);
    }

    @Test
    void servesEarlierRecordsAfterRemoteAckIsEnabledInAStoreOutage() {
        PartitionId scans = createTopic("scans", FIRST_BROKERS, LOCAL_ACK);
        produceValue(scans, "first");
        runForSeconds(5);
        store.setOutage(true);
        changeSettings(scans, REMOTE_ACK);

        assertThat(consumeValues(scans)).containsOnlyKeys(0L);
    }

    @Test
    void leavesAGapForARecordThatWasReadAndLostWithEveryDisk() {
        store.setOutage(true);
        simulation.await(sendBatch(cluster.connectToBroker(1), orders, createBatch("second"), false));
        assertThat(fetchFrom(1, 1, false)).containsOnlyKeys(1L);
        assertThat(fetchFrom(1, 0, true)).containsOnlyKeys(0L);
        eraseBrokers(FIRST_BROKERS);
        recoverPartitions();
        long offset = produceValue(orders, "later");

        assertThat(offset).isGreaterThanOrEqualTo(SKIP_TARGET);
        assertThat(consumeValues(orders)).isEqualTo(Map.of(0L, "first", offset, "later"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reusesNoOffsetThatWasReadAfterEveryDiskIsRolledBack(boolean restoresControllers) {
        List<SimulatedDisk.Snapshot> oldDisks = copyDisks();
        writeUnstoredRecord();
        killBrokers(FIRST_BROKERS);
        FIRST_BROKERS.forEach(brokerId -> getNode(brokerId).getDisk().restoreSnapshot(oldDisks.get(brokerId - 1)));
        if (restoresControllers) {
            restoreControllers();
        } else {
            cluster.getControllers().startControllers();
        }
        recoverPartitions();

        assertThat(getRemoteLog(orders).gaps()).isEmpty();
        assertThat(simulation.await(listOffset(getState(orders).leaderId(), false)))
                .isEqualTo(SKIP_TARGET);
        assertThat(produceValue(orders, "later")).isEqualTo(SKIP_TARGET);
        assertThat(consumeValues(orders)).isEqualTo(Map.of(0L, "first", SKIP_TARGET, "later"));
    }

    @Test
    void retainsTheCommittedRecordsThatASkipReplacesAndFollowsAgain() {
        List<SimulatedDisk.Snapshot> oldDisks = copyDisks();
        writeUnstoredRecord();
        runForSeconds(2);
        killBrokers(FIRST_BROKERS);
        List.of(1, 2).forEach(brokerId -> getNode(brokerId).getDisk().restoreSnapshot(oldDisks.get(brokerId - 1)));
        runForSeconds(1);
        store.clearFaults();
        cluster.getControllers().startControllers();
        startBrokers(List.of(1, 2));
        assertThat(produceValue(orders, "later")).isEqualTo(SKIP_TARGET);

        startBrokers(List.of(3));
        cluster.waitUntilHealthy();
        runForSeconds(1);

        assertThat(getNode(3).getDisk().listFiles())
                .anyMatch(path -> path.toString().contains("retained"));
        assertThat(fetchFrom(3, 1, false)).isEqualTo(Map.of(SKIP_TARGET, "later"));
    }

    @Test
    void keepsCommittedRecordsAndProducerStateAcrossAPowerLoss() {
        assertThat(tryProduceBatch(orders, createBatch(7, 0, "second"))).contains(1L);
        store.setOutage(true);
        sendBatch(cluster.connectToBroker(1), orders, createBatch(7, 1, "third"), true);
        assertThat(fetchFrom(1, 2, false)).containsOnlyKeys(2L);
        FIRST_BROKERS.forEach(brokerId -> getNode(brokerId).losePower());
        recoverPartitions();

        assertThat(tryProduceBatch(orders, createBatch(7, 1, "third"))).contains(2L);
        assertThat(tryProduceBatch(orders, createBatch(7, 2, "fourth"))).contains(2L + ReadAhead.MARGIN);
        assertThat(consumeValues(orders).values()).containsExactly("first", "second", "third", "fourth");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void uploadsASegmentThatStartsWithASkipAfterSegmentMs(int laterRecordCount) {
        // With more replicas, a later leader change would close the segment.
        PartitionId single =
                createTopic("single", List.of(1), Map.of("remote.ack.enable", "true", "segment.ms", "20000"));
        produceValue(single, "first");
        killBrokers(FIRST_BROKERS);
        recoverPartitions();
        if (laterRecordCount > 0) {
            produceValue(single, "second");
        }
        runForSeconds(30);

        assertThat(getRemoteLog(single).endOffset()).isEqualTo(SKIP_TARGET + laterRecordCount);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reusesNoOffsetThatWasReadBeforeRemoteAckIsSwitchedOff(boolean switchesBeforeTheCrash) {
        List<SimulatedDisk.Snapshot> oldDisks = copyDisks();
        writeUnstoredRecord();
        disconnectFromControllers(FIRST_BROKERS);
        if (switchesBeforeTheCrash) {
            cluster.getControllers().startControllers();
            runForSeconds(1);
            changeSettings(orders, LOCAL_ACK);
        }
        killBrokers(FIRST_BROKERS);
        FIRST_BROKERS.forEach(brokerId -> getNode(brokerId).getDisk().restoreSnapshot(oldDisks.get(brokerId - 1)));
        runForSeconds(1);
        simulation.getNetwork().healAll();
        cluster.getControllers().startControllers();
        startBrokers(FIRST_BROKERS);
        runForSeconds(15);
        changeSettings(orders, LOCAL_ACK);
        recoverPartitions();

        assertThat(produceValue(orders, "later")).isEqualTo(SKIP_TARGET);
    }

    @Test
    void skipsNothingAfterACrashThatFollowsASwitchOffOnAWorkingStore() {
        changeSettings(orders, LOCAL_ACK);
        runForSeconds(10);
        killBrokers(FIRST_BROKERS);
        recoverPartitions();

        assertThat(produceValue(orders, "second")).isEqualTo(1);
    }

    @Test
    void skipsNothingWithoutRemoteAcknowledgements() {
        PartitionId scans = createTopic("scans", FIRST_BROKERS, LOCAL_ACK);
        produceValue(scans, "first");
        runForSeconds(5);
        killBrokers(FIRST_BROKERS);
        recoverPartitions();

        assertThat(produceValue(scans, "second")).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void skipsNothingAfterGracefulStops(boolean isSimultaneous) {
        PartitionId single = createTopic("single", List.of(1), REMOTE_ACK);
        produceValue(single, "first");
        simulation.await(sendBatch(cluster.connectToBroker(1), single, createBatch("second"), false));
        simulation.await(sendBatch(cluster.connectToBroker(1), orders, createBatch("second"), false));
        for (int brokerId : FIRST_BROKERS) {
            cluster.getBroker(brokerId).stopGracefully();
            runForSeconds(isSimultaneous ? 0 : 5);
        }
        runForSeconds(10);
        assertThat(FIRST_BROKERS).noneMatch(brokerId -> getNode(brokerId).isRunning());
        recoverPartitions();

        assertThat(produceValue(single, "third")).isEqualTo(2);
        assertThat(produceValue(orders, "third")).isEqualTo(2);
    }

    @Test
    void skipsAfterAGracefulStopThatCouldNotStoreWhatWasRead() {
        PartitionId single = createTopic("single", List.of(1), REMOTE_ACK);
        produceValue(single, "first");
        store.setOutage(true);
        simulation.await(sendBatch(cluster.connectToBroker(1), single, createBatch("second"), false));
        cluster.getBroker(1).stopGracefully();
        runForSeconds(10);
        recoverPartitions();

        assertThat(produceValue(single, "third")).isEqualTo(SKIP_TARGET);
    }

    @Test
    void listsNoOffsetUntilTheSkipIsCommitted() {
        killBrokers(FIRST_BROKERS);
        runForSeconds(5);
        simulation.getNetwork().partition(getNode(1), getNode(2));
        startBrokers(List.of(1, 2));
        simulation.runUntil(() -> getState(orders).hasWritableLeader());
        runForSeconds(1);

        assertThat(simulation.awaitFailure(listOffset(getState(orders).leaderId(), false)))
                .isInstanceOfSatisfying(
                        RequestException.class,
                        refusal -> assertThat(refusal.getError()).isEqualTo(Errors.OFFSET_NOT_AVAILABLE));
    }

    /** Commits and reads offset 1, of which neither the bucket nor the metadata log learns. */
    private void writeUnstoredRecord() {
        cluster.getControllers().getNodes().forEach(SimulatedNode::crash);
        store.setOutage(true);
        simulation.await(sendBatch(cluster.connectToBroker(1), orders, createBatch("second"), false));
        assertThat(fetchFrom(1, 1, false)).containsEntry(1L, "second");
    }

    private List<SimulatedDisk.Snapshot> copyDisks() {
        return FIRST_BROKERS.stream()
                .map(brokerId -> getNode(brokerId).getDisk().takeSnapshot())
                .toList();
    }

    private CompletableFuture<Long> listOffset(int brokerId, boolean readCommitted) {
        return listOffset(brokerId, ListOffsetsRequest.LATEST_TIMESTAMP, readCommitted);
    }

    private CompletableFuture<Long> listOffset(int brokerId, long timestamp, boolean readCommitted) {
        return cluster.connectToBroker(brokerId)
                .callBroker(
                        service -> service.listOffset(orders, -1, timestamp, readCommitted, 30_000),
                        Duration.ofSeconds(30))
                .thenApply(listed -> listed.offset());
    }

    private Map<Long, String> fetchFrom(int brokerId, long offset, boolean readCommitted) {
        String rack = brokerId == getState(orders).leaderId() ? "" : "rack";
        return simulation.await(cluster.connectToBroker(brokerId)
                .callBroker(
                        service -> fetchValues(service, orders, offset, rack, readCommitted), Duration.ofSeconds(3)));
    }
}
