package io.tierlog.simulation.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.BrokerRegistration.Status;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailureDetectionTest {
    private final ControlPlane cluster = new ControlPlane(1, 3, 3);
    private final Simulation simulation = cluster.simulation;
    private final PartitionId partitionId = cluster.createPartition("events");

    @Test
    void movesLeadershipAtOnceWhenConnectionCloses() {
        cluster.brokers.get(1).node.crash();
        assertThat(cluster.measureUntil(() -> getState(cluster).leaderId() != 1))
                .isLessThan(Duration.ofMillis(50));
        assertThat(getState(cluster).isr()).containsExactlyInAnyOrder(2, 3);
    }

    @Test
    void fencesSilentBrokerAndActivatesItAgainInSameEpoch() {
        ControlPlane.TestBroker broker = cluster.brokers.get(1);
        long initialEpoch = broker.brokerEpoch;
        broker.node.pause();
        assertThat(cluster.measureUntil(() -> getState(cluster).leaderId() != 1))
                .isBetween(Duration.ofMillis(750), Duration.ofMillis(1150));
        simulation.runFor(Duration.ofSeconds(30));
        broker.node.resume();
        cluster.waitUntilBrokersAreActive();
        assertThat(broker.brokerEpoch).isEqualTo(initialEpoch);
    }

    @Test
    void fencesNobodyWhenControllerLeadersCrashOrPause() {
        for (int round = 0; round < 10; round++) {
            SimulatedNode leader = cluster.quorum.getLeader();
            if (round % 2 == 0) {
                leader.crash();
                simulation.runFor(Duration.ofSeconds(4));
                cluster.startController(leader);
            } else {
                leader.pause();
                simulation.runFor(Duration.ofSeconds(round));
                leader.resume();
            }
            simulation.runFor(Duration.ofSeconds(3));
        }
        assertNobodyWasFenced(cluster);
    }

    @Test
    void fencesNobodyAfterPauseOfControllerThatStaysLeader() {
        for (int pauseMs : List.of(900, 1500, 3300, 20_000)) {
            ControlPlane single = new ControlPlane(pauseMs, 1, 3);
            single.quorum.setElectionsEnabled(false);
            single.controllerNodes.getFirst().pause();
            single.simulation.runFor(Duration.ofMillis(pauseMs));
            single.controllerNodes.getFirst().resume();
            single.simulation.runFor(Duration.ofSeconds(5));
            assertNobodyWasFenced(single);
        }
    }

    @Test
    void fencesBrokerThatFailedTogetherWithControllerLeader() {
        cluster.quorum.getLeader().crash();
        cluster.brokers.get(1).node.crash();
        assertThat(cluster.measureUntil(() -> getState(cluster).leaderId() != 1))
                .isBetween(Duration.ofSeconds(1), Duration.ofSeconds(3));
    }

    @Test
    void completesShutdownAfterLeadershipHasMoved() {
        ControlPlane.TestBroker broker = cluster.brokers.get(1);
        simulation.await(broker.client.requestShutdown());
        assertThat(broker.getImage().getPartition(partitionId).state().leaderId())
                .isIn(2, 3);
        cluster.quorum.changeLeader();
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(cluster.getImage().getBroker(1).status()).isEqualTo(Status.STOPPING);
    }

    @Test
    void returnsLeadershipToPreferredReplicaAfterDelay() {
        cluster.restartBroker(1);
        cluster.waitUntilBrokersAreActive();
        PartitionState state = cluster.getImage().getPartition(partitionId).state();
        List<ControllerRequest.IsrMember> isr = cluster.brokers.entrySet().stream()
                .map(entry -> new ControllerRequest.IsrMember(entry.getKey(), entry.getValue().brokerEpoch))
                .toList();
        cluster.sendRequest(new ControllerRequest.AlterPartition(
                partitionId, state.leaderEpoch(), state.partitionEpoch(), isr, 2, -1));
        assertThat(cluster.measureUntil(() -> getState(cluster).leaderId() == 1))
                .isBetween(Duration.ofSeconds(9), Duration.ofSeconds(12));
    }

    @Test
    void refusesASecondProcessWithTheIdOfARunningBroker() {
        long initialEpoch = cluster.brokers.get(1).brokerEpoch;
        SimulatedNode duplicate = simulation.createNode("duplicate");
        cluster.brokers.get(1).node.allowFatalErrors(_ -> true);
        cluster.startBroker(1, duplicate);
        duplicate.allowFatalErrors(_ -> true);
        simulation.runFor(Duration.ofSeconds(20));
        assertThat(cluster.getImage().getBroker(1).brokerEpoch()).isEqualTo(initialEpoch);
        assertThat(duplicate.getFatalErrors())
                .singleElement()
                .satisfies(error -> assertThat(error).hasMessageContaining("is running at"));
        assertNobodyWasFenced(cluster);
    }

    @Test
    void stopsOnlyTheSupersededProcessOfDuplicateBrokerId() {
        SimulatedNode first = cluster.brokers.get(1).node;
        long initialEpoch = cluster.brokers.get(1).brokerEpoch;
        first.allowFatalErrors(_ -> true);
        simulation.getNetwork().isolate(first);
        cluster.brokers.put(1, cluster.startBroker(1, simulation.createNode("duplicate")));
        simulation.runFor(Duration.ofSeconds(5));
        simulation.getNetwork().healAll();
        simulation.runFor(Duration.ofSeconds(20));
        assertThat(first.getFatalErrors())
                .singleElement()
                .satisfies(error -> assertThat(error).hasMessageContaining("supersedes"));
        assertThat(cluster.getImage().getBroker(1).brokerEpoch()).isEqualTo(initialEpoch + 1);
        assertThat(cluster.getImage().isBrokerActive(1)).isTrue();
    }

    private PartitionState getState(ControlPlane plane) {
        return plane.brokers.get(3).getImage().getPartition(partitionId).state();
    }

    private static void assertNobodyWasFenced(ControlPlane plane) {
        assertThat(plane.brokers.get(3).client.isConnected()).isTrue();
        assertThat(plane.brokers.get(3).images.stream()
                        .flatMap(image -> image.brokers().values().stream())
                        .map(BrokerRegistration::status))
                .containsOnly(Status.ACTIVE);
        assertThat(plane.getImage().brokers().values()).allMatch(broker -> broker.status() == Status.ACTIVE);
    }
}
