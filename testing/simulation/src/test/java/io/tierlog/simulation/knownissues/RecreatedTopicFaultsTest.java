package io.tierlog.simulation.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.SimulatedDisk;
import io.tierlog.simulatedio.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Loses the disks of a re-created topic before its first upload. The rows with {@code isRecreated=false} are controls. */
class RecreatedTopicFaultsTest extends KnownIssueFixture {
    @ParameterizedTest
    @CsvSource({
        "false,false,false", "true,false,false", "false,true,false", "true,true,false",
        "false,true,true", "true,true,true", "false,false,true", "true,false,true"
    })
    void reusesNoOffsetThatWasRead(boolean isRecreated, boolean disksPrecedeCreation, boolean restores) {
        deletePredecessor(isRecreated);
        List<SimulatedDisk.Snapshot> oldDisks = takeDiskSnapshots();
        PartitionId orders = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        if (!disksPrecedeCreation) {
            oldDisks = takeDiskSnapshots();
        }
        produceValue(orders, "first");
        runForSeconds(1);
        var leader = cluster.connectToLeader(orders);
        cluster.getControllers().getNodes().forEach(SimulatedNode::crash);
        store.setOutage(true);
        long lostOffset = simulation.await(sendBatch(leader, orders, createBatch("lost"), false));
        runForSeconds(1);
        Map<Long, String> values = simulation.await(
                leader.callBroker(service -> fetchValues(service, orders, lostOffset, ""), Duration.ofSeconds(3)));
        assertThat(values).containsEntry(lostOffset, "lost");
        restoreDisks(oldDisks);
        if (restores) {
            restoreControllers();
        } else {
            cluster.getControllers().startControllers();
            killBrokers(LAST_BROKERS);
        }
        recoverPartitions();

        assertThat(produceValue(orders, "later")).isGreaterThan(lostOffset);
        assertThat(consumeValues(orders).values()).containsExactly("first", "later");
        cluster.flushPartition(orders, false);
        assertThat(consumeValues(orders).values()).containsExactly("first", "later");
    }

    @ParameterizedTest
    @CsvSource({
        "false,false,false", "true,false,false", "false,true,false", "true,true,false",
        "false,true,true", "true,true,true", "false,false,true", "true,false,true"
    })
    void keepsAnAcknowledgedRecord(boolean isRecreated, boolean erases, boolean restores) {
        deletePredecessor(isRecreated);
        List<SimulatedDisk.Snapshot> oldDisks = takeDiskSnapshots();
        PartitionId orders = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        long offset = produceValue(orders, "first");
        if (erases) {
            eraseBrokers(FIRST_BROKERS);
        } else {
            restoreDisks(oldDisks);
        }
        killBrokers(LAST_BROKERS);
        if (restores) {
            restoreControllers();
        }
        recoverPartitions();
        produceValue(orders, "later");

        assertThat(consumeValues(orders)).containsEntry(offset, "first").hasSize(2);
    }

    private void deletePredecessor(boolean isRecreated) {
        store.setLatency(Duration.ofMillis(30), Duration.ofMillis(30));
        PartitionId predecessor = createTopic(isRecreated ? "orders" : "events", FIRST_BROKERS, REMOTE_ACK);
        produceValue(predecessor, "old");
        sendToController(new ControllerRequest.DeleteTopic(predecessor.topicId()));
    }

    private List<SimulatedDisk.Snapshot> takeDiskSnapshots() {
        return FIRST_BROKERS.stream()
                .map(brokerId -> getNode(brokerId).getDisk().takeSnapshot())
                .toList();
    }

    private void restoreDisks(List<SimulatedDisk.Snapshot> disks) {
        killBrokers(FIRST_BROKERS);
        FIRST_BROKERS.forEach(brokerId -> getNode(brokerId).getDisk().restoreSnapshot(disks.get(brokerId - 1)));
        runForSeconds(1);
    }
}
