package io.tierlog.simulation.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.ReadAhead;
import io.tierlog.simulatedio.SimulatedDisk;
import io.tierlog.simulatedio.SimulatedNode;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Combines the loss of a record that was read above the stored end with other features. Broker 1 leads, and offset 0 is stored. */
class SkipInteractionTest extends KnownIssueFixture {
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
    @ValueSource(booleans = {false, true})
    void admitsAReplicaWithSkippedRecordsToTheIsr(boolean switchesOff) {
        skipRecordOfBroker3();
        if (switchesOff) {
            changeSettings(orders, LOCAL_ACK);
        }
        startBrokers(List.of(3));
        runForSeconds(60);

        assertThat(getState(orders).isr()).contains(3);
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void recoversTheRecordsAboveASkipOnAReplicaThatHasTheSkippedRecord(boolean keepsBroker3, boolean restores) {
        skipRecordOfBroker3();
        eraseBrokers(keepsBroker3 ? List.of(1, 2) : FIRST_BROKERS);
        if (restores) {
            restoreControllers();
        }
        recoverPartitions();

        assertThat(consumeValues(orders)).containsEntry(0L, "first").containsEntry(SKIP_TARGET, "later");
    }

    /** The row without a deletion is the control. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reusesNoListedOffsetAfterADeletionBeyondTheMargin(boolean deletesRecords) {
        List<SimulatedDisk.Snapshot> oldDisks = FIRST_BROKERS.stream()
                .map(brokerId -> getNode(brokerId).getDisk().takeSnapshot())
                .toList();
        store.setOutage(true);
        SimpleRecord[] records =
                Collections.nCopies(1000, new SimpleRecord(0, new byte[1])).toArray(SimpleRecord[]::new);
        long baseOffset = 0;
        while (baseOffset <= SKIP_TARGET) {
            baseOffset = simulation.await(sendBatch(
                    cluster.connectToLeader(orders),
                    orders,
                    MemoryRecords.withRecords(Compression.NONE, records),
                    false));
        }
        if (deletesRecords) {
            awaitResult(cluster.callLeader(orders, service -> service.deleteRecords(orders, -1, -1, 3000)));
        }
        long latestOffset = cluster.awaitLeaderCall(
                        orders, service -> service.listOffset(orders, -1, ListOffsetsRequest.LATEST_TIMESTAMP, 3000))
                .offset();

        killBrokers(FIRST_BROKERS);
        FIRST_BROKERS.forEach(brokerId -> getNode(brokerId).getDisk().restoreSnapshot(oldDisks.get(brokerId - 1)));
        restoreControllers();
        recoverPartitions();

        assertThat(produceValue(orders, "later")).isGreaterThanOrEqualTo(latestOffset);
    }

    @Test
    void deletesVisibleRecordsInAStoreOutage() {
        store.setOutage(true);
        simulation.await(sendBatch(cluster.connectToLeader(orders), orders, createBatch("second"), false));
        runForSeconds(8);

        assertThat(awaitResult(cluster.callLeader(orders, service -> service.deleteRecords(orders, -1, -1, 3000))))
                .hasValue(2L);
    }

    /** Leaves offset 1 only on the stopped broker 3, and acknowledges a record above the skip on brokers 1 and 2. */
    private void skipRecordOfBroker3() {
        loseReadRecord(List.of(1, 2));
        store.clearFaults();
        startBrokers(List.of(1, 2));
        assertThat(produceValue(orders, "later")).isEqualTo(SKIP_TARGET);
    }

    /** Reads offset 1, which the bucket and the metadata lack, kills its replicas, and gives {@code brokerIds} older disks. */
    private void loseReadRecord(List<Integer> brokerIds) {
        List<SimulatedDisk.Snapshot> oldDisks = FIRST_BROKERS.stream()
                .map(brokerId -> getNode(brokerId).getDisk().takeSnapshot())
                .toList();
        var leader = cluster.connectToLeader(orders);
        cluster.getControllers().getNodes().forEach(SimulatedNode::crash);
        store.setOutage(true);
        simulation.await(sendBatch(leader, orders, createBatch("lost"), false));
        Map<Long, String> values = simulation.await(
                leader.callBroker(service -> fetchValues(service, orders, 1, ""), Duration.ofSeconds(3)));
        assertThat(values).containsEntry(1L, "lost");
        // The WAL record of this write has the high watermark of the previous one.
        runForSeconds(1);
        simulation.await(sendBatch(leader, orders, createBatch("also lost"), false));
        runForSeconds(1);
        killBrokers(FIRST_BROKERS);
        brokerIds.forEach(brokerId -> getNode(brokerId).getDisk().restoreSnapshot(oldDisks.get(brokerId - 1)));
        runForSeconds(1);
        cluster.getControllers().startControllers();
    }
}
