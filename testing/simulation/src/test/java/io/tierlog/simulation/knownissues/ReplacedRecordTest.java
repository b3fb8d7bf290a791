package io.tierlog.simulation.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A recovery after a restore, of a topic with {@code remote.ack.enable}, when fewer than {@code min.insync.replicas} disks count as missing. */
class ReplacedRecordTest extends KnownIssueFixture {
    @Test
    void servesNoReplacedRecordWithOneOldAndOneLostDisk() {
        PartitionId orders = createOrders();
        SimulatedDisk.Snapshot oldDisk = getNode(2).getDisk().takeSnapshot();
        store.setOutage(true);
        simulation.getNetwork().partition(getNode(1), getNode(2));
        simulation.getNetwork().partition(getNode(1), getNode(3));
        appendAndKillLeader(orders);
        runForSeconds(20);
        // Healed earlier, the links would still deliver the uncommitted record.
        simulation.getNetwork().healAll();
        replaceRecord(orders);
        eraseBrokers(List.of(2, 3));
        getNode(2).getDisk().restoreSnapshot(oldDisk);

        restoreControllers();
        recoverPartitions();

        assertThat(consumeValues(orders).values()).containsExactly("first");
    }

    @Test
    void servesNoReplacedRecordAfterTheLossOfAnUnknownBroker() {
        killBrokers(List.of(4));
        sendToController(new ControllerRequest.UnregisterBroker(4));
        PartitionId orders = createOrders();
        store.setOutage(true);
        killBrokers(List.of(3, 5, 6));
        runForSeconds(5);
        simulation.getNetwork().partition(getNode(1), getNode(2));
        appendAndKillLeader(orders);
        startBrokers(List.of(4));
        sendToController(new ControllerRequest.ReassignPartition(orders, List.of(2, 4)));
        runForSeconds(20);
        replaceRecord(orders);
        eraseBrokers(List.of(2, 4));
        simulation.getNetwork().healAll();

        restoreControllers();
        recoverPartitions();

        assertThat(consumeValues(orders).values()).containsExactly("first");
    }

    @Test
    void keepsAnAcknowledgedRecordAboveEveryStoredHighWatermark() {
        PartitionId orders = createOrders();
        store.setLatency(Duration.ZERO, Duration.ZERO);
        long offset = produceValue(orders, "acknowledged");
        FIRST_BROKERS.forEach(brokerId -> getNode(brokerId).losePower());
        eraseBrokers(List.of(1));

        restoreControllers();
        startBrokers(ALL_BROKERS);
        runForSeconds(15);
        assertThat(sendToController(new ControllerRequest.DescribeCopies(orders))
                        .copies())
                .isNotEmpty()
                .allMatch(copy -> copy.provenEndOffset() <= offset);
        recoverPartitions();

        assertThat(consumeValues(orders)).containsEntry(offset, "acknowledged");
    }

    private PartitionId createOrders() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        produceValue(orders, "first");
        cluster.flushPartition(orders, false);
        runForSeconds(5);
        return orders;
    }

    private void appendAndKillLeader(PartitionId orders) {
        simulation.await(sendBatch(cluster.connectToBroker(1), orders, createBatch("uncommitted"), false));
        killBrokers(List.of(1));
    }

    /** Writes with {@code acks=1}, because the new leader cannot upload. It commits the record, but serves none of its epoch. */
    private void replaceRecord(PartitionId orders) {
        simulation.await(sendBatch(cluster.connectToLeader(orders), orders, createBatch("committed"), false));
        runForSeconds(2);
        assertThat(cluster.getImage().getCommittedLog(orders).getEndPosition())
                .isEqualTo(new LogPosition(getState(orders).leaderEpoch(), 2));
        assertThat(consumeValues(orders)).containsOnlyKeys(0L);
    }
}
