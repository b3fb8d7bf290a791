package io.tierlog.simulation.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterTimeTest {
    private static final Duration YEAR = Duration.ofDays(365);

    private final ControlPlane cluster = new ControlPlane(1, 3, 3);
    private final Simulation simulation = cluster.simulation;

    @Test
    void followsTheClocksAcrossControllerChanges() {
        for (int round = 0; round < 20; round++) {
            cluster.quorum.changeLeader();
            simulation.runFor(Duration.ofSeconds(10));
        }
        assertThat(getLagMs()).isBetween(0L, 1000L);
    }

    @Test
    void advancesAtMonotonicRateWhenAllClocksJumpForward() {
        simulation.runFor(Duration.ofSeconds(10));
        long startTimeMs = cluster.getImage().clusterTimeMs();
        simulation.getNodes().forEach(node -> node.shiftWallClock(YEAR));
        for (int round = 0; round < 6; round++) {
            simulation.runFor(Duration.ofSeconds(10));
            cluster.quorum.changeLeader();
        }
        assertThat(cluster.getImage().clusterTimeMs() - startTimeMs).isBetween(59_000L, 61_000L);
    }

    @Test
    void keepsAdvancingWhenOneClockJumpsBackward() {
        cluster.quorum.getLeader().shiftWallClock(YEAR.negated());
        simulation.runFor(Duration.ofSeconds(30));
        assertThat(getLagMs()).isBetween(0L, 1000L);
    }

    @Test
    void countsFullStopAsAgeAndIgnoresOneWrongClock() {
        restartCluster(Duration.ofDays(3), () -> cluster.controllerNodes.forEach(node -> node.shiftWallClock(YEAR)));
        assertThat(getLagMs()).isBetween(0L, 1000L);
    }

    @Test
    void doesNotAddEarlierLagAtTheNextFullStop() {
        simulation.runFor(Duration.ofSeconds(10));
        simulation.getNodes().forEach(node -> node.shiftWallClock(YEAR));
        simulation.runFor(Duration.ofSeconds(10));
        long timeBeforeStopMs = cluster.getImage().clusterTimeMs();
        restartCluster(Duration.ofHours(1), () -> {});
        assertThat(Duration.ofMillis(cluster.getImage().clusterTimeMs() - timeBeforeStopMs))
                .isBetween(Duration.ofHours(1), Duration.ofHours(1).plusSeconds(10));
    }

    private void restartCluster(Duration stopDuration, Runnable actionWhileStopped) {
        simulation.getNodes().forEach(SimulatedNode::crash);
        simulation.getNodes().forEach(node -> node.shiftWallClock(stopDuration));
        actionWhileStopped.run();
        cluster.controllerNodes.forEach(cluster::startController);
        List.of(1, 2, 3).forEach(cluster::restartBroker);
        simulation.runFor(Duration.ofSeconds(5));
    }

    private long getLagMs() {
        return cluster.brokers.get(1).node.getWallClockMillis()
                - cluster.getImage().clusterTimeMs();
    }
}
