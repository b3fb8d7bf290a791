package io.tierlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.placement.MoveConfig;
import io.tierlog.simulation.client.SimulatedProducer;
import io.tierlog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;

/** The controller's own replica moves, beside a producer. The brokers n and n + 3 share a rack. */
class SimulatedHealingTest extends SimulatedScenarioFixture {
    private static final Duration REPLACE_DELAY = Duration.ofSeconds(8);

    @Override
    int getBrokerCount() {
        return 6;
    }

    @BeforeEach
    void shortenDelays() {
        cluster.getControllers().setMoveConfig(new MoveConfig(true, REPLACE_DELAY, Duration.ofSeconds(3)));
    }

    @RepeatedTest(SEED_COUNT / 2)
    void replacesADestroyedBrokerAlthoughTheActiveControllerChangesMoreOften() {
        startCluster();
        producer.startProducing(Duration.ofMillis(50));
        leader.getNode().losePower();
        for (int count = 0; count < 4; count++) {
            cluster.getControllers().getQuorum().changeLeader();
            simulation.runFor(REPLACE_DELAY.dividedBy(2));
        }

        assertThat(getState().isr())
                .containsExactlyInAnyOrder(
                        getRackMate(leader).getBrokerId(), firstFollower.getBrokerId(), secondFollower.getBrokerId())
                .hasSameElementsAs(getState().replicas());
        stopAndVerify();
    }

    @RepeatedTest(SEED_COUNT / 4)
    void resumesWritesAfterTheLossOfTwoReplicas() {
        startCluster();
        firstFollower.getNode().losePower();
        secondFollower.getNode().losePower();

        producer.produceBatches(1);

        simulation.runUntil(() -> getState().isr().size() == 3);
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT / 4)
    void movesNothingForARollingRestartOrALostRack() {
        startCluster();
        cluster.createTopic("other", 5, getTopicSettings());
        producer.startProducing(Duration.ofMillis(100));
        for (SimulatedBroker broker : cluster.getBrokers()) {
            broker.stopGracefully();
            simulation.runFor(REPLACE_DELAY.dividedBy(2));
            restartBroker(broker);
            cluster.waitUntilHealthy();
        }
        leader.getNode().losePower();
        getRackMate(leader).getNode().losePower();

        simulation.runFor(REPLACE_DELAY.multipliedBy(3));

        assertThat(checker.getMoveCheck().getMoveCount()).isZero();
        stopAndVerify();
    }

    @RepeatedTest(SEED_COUNT / 4)
    void fillsThreeNewBrokersOnce() {
        List<SimulatedBroker> newBrokers = cluster.getBrokers().subList(3, 6);
        newBrokers.forEach(broker -> broker.setStartBlocked(true));
        cluster.startAllNodes();
        simulation.runUntil(() -> cluster.getImage().brokers().size() == 3);
        List<PartitionId> partitionIds = cluster.createTopic("events", 6, getTopicSettings());
        List<SimulatedProducer> producers = partitionIds.stream()
                .map(id -> new SimulatedProducer(cluster, checker.getHistory(id), true))
                .toList();
        producers.forEach(writer -> writer.startProducing(Duration.ofMillis(200)));
        simulation.runFor(Duration.ofSeconds(2));

        newBrokers.forEach(broker -> broker.setStartBlocked(false));
        cluster.startAllNodes();
        simulation.runFor(Duration.ofSeconds(10));
        int moveCount = checker.getMoveCheck().getMoveCount();
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(checker.getMoveCheck().getMoveCount()).isEqualTo(moveCount);
        assertThat(partitionIds.stream().map(id -> cluster.getPartition(id).state()))
                .noneMatch(PartitionState::isReassigning)
                .extracting(PartitionState::leaderId)
                .containsExactlyInAnyOrder(1, 2, 3, 4, 5, 6);
        partitionId = partitionIds.getFirst();
        history = checker.getHistory(partitionId);
        producers.forEach(SimulatedProducer::stopProducing);
        simulation.runUntil(() -> producers.stream().allMatch(SimulatedProducer::isIdle));
        verifyHistory();
    }

    private SimulatedBroker getRackMate(SimulatedBroker broker) {
        return cluster.getBroker((broker.getBrokerId() + 2) % 6 + 1);
    }

    private void stopAndVerify() {
        producer.stopProducing();
        simulation.runUntil(producer::isIdle);
        verifyHistory();
    }
}
