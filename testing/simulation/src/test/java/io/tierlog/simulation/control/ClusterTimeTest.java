package io.tierlog.simulation.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tierlog.broker.control.ClockMonitor;
import io.tierlog.common.Endpoint;
import io.tierlog.common.Metrics;
import io.tierlog.controller.Controller;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.decision.Restoration;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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
        assertMonotonicRateAfter(() -> shiftAllClocks(YEAR));
    }

    @Test
    void advancesAtMonotonicRateWhenAllClocksJumpBackward() {
        assertMonotonicRateAfter(() -> shiftAllClocks(YEAR.negated()));
    }

    @Test
    void keepsAdvancingWhenOneClockJumpsBackward() {
        cluster.quorum.getLeader().shiftWallClock(YEAR.negated());
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(getLagMs()).isBetween(0L, 1000L);
    }

    @Test
    void advancesAtMonotonicRateFromStoredTimeThatIsAheadOfAllClocks() {
        simulation.runFor(Duration.ofSeconds(5));
        MetadataImage image = cluster.getImage();
        long jumpedTimeMs = image.clusterTimeMs() + YEAR.toMillis();
        MetadataImage jumpedImage =
                image.applyEntry(image.position(), List.of(new MetadataRecord.ClusterTimeAdvanced(jumpedTimeMs)));
        cluster.brokers.values().forEach(broker -> broker.node.crash());
        cluster.replaceQuorum(Controller.encodeInitialSnapshot(Restoration.createFirstImage(jumpedImage, 1, Map.of())));

        assertMonotonicRateAfter(() -> {});
        assertThat(cluster.getImage().clusterTimeMs()).isGreaterThan(jumpedTimeMs);
    }

    @Test
    void doesNotCountFullStopAfterWhichAllClocksAreAhead() {
        assertNoJumpAfter(() -> restartCluster(() -> shiftAllClocks(YEAR)));
    }

    @Test
    void ignoresWrongClockOfMachineWithBrokerAndControllerAtRestarts() {
        for (int round = 0; round < 10; round++) {
            int index = round % 3;
            List<SimulatedNode> machine =
                    List.of(cluster.controllerNodes.get(index), cluster.brokers.get(index + 1).node);
            assertNoJumpAfter(() -> restartCluster(() -> machine.forEach(node -> node.shiftWallClock(YEAR))));
            assertNoJumpAfter(() -> cluster.controllerNodes.forEach(node -> {
                node.crash();
                cluster.startController(node);
                simulation.runFor(Duration.ofSeconds(2));
            }));
            machine.forEach(node -> node.shiftWallClock(YEAR.negated()));
        }
    }

    @Test
    void doesNotCountTimeWithoutQuorumInWhichBrokersSawNoTick() {
        simulation.runFor(Duration.ofSeconds(10));
        cluster.controllerNodes.forEach(SimulatedNode::crash);
        cluster.startController(cluster.controllerNodes.getFirst());
        cluster.startController(cluster.controllerNodes.get(1));
        simulation.runFor(Duration.ofSeconds(10));
        SimulatedNode leader = cluster.quorum.getLeader();
        long startTimeMs = cluster.getImage().clusterTimeMs();

        cluster.controllerNodes.forEach(node -> {
            if (node != leader) {
                node.crash();
            }
        });
        simulation.runFor(Duration.ofMinutes(10));
        cluster.controllerNodes.stream().filter(node -> node != leader).forEach(cluster::startController);
        for (int round = 0; round < 5; round++) {
            simulation.runFor(Duration.ofSeconds(2));
            cluster.quorum.changeLeader();
        }

        assertThat(cluster.getImage().clusterTimeMs() - startTimeMs).isBetween(5_000L, 21_000L);
    }

    @Test
    void exportsTheSkewOfEachNodeAndTheLagOfAStop() {
        restartCluster(() -> simulation.runFor(Duration.ofHours(1)));
        simulation.runFor(Duration.ofSeconds(5));
        SimulatedNode leader = cluster.quorum.getLeader();
        SimulatedNode standby = cluster.controllerNodes.stream()
                .filter(node -> node != leader)
                .findFirst()
                .orElseThrow();
        leader.shiftWallClock(YEAR);
        cluster.brokers.get(2).node.shiftWallClock(YEAR);
        standby.shiftWallClock(Duration.ofMinutes(-5));
        simulation.runFor(Duration.ofSeconds(5));

        cluster.brokers.forEach((brokerId, broker) -> {
            Metrics metrics = broker.node.getEnvironment().metrics();
            assertThat(metrics.getValue(ClockMonitor.LAG_METRIC)).isCloseTo(3600, within(2.0));
            assertThat(metrics.getValue(ClockMonitor.SKEW_METRIC))
                    .isCloseTo(brokerId == 2 ? (double) YEAR.toSeconds() : 0, within(1.0));
            for (SimulatedNode node : cluster.controllerNodes) {
                assertThat(metrics.getValue(ClockMonitor.formatControllerMetric(new Endpoint(node.getName(), 1))))
                        .isCloseTo(
                                node == leader ? (double) YEAR.toSeconds() : node == standby ? -300 : 0, within(1.0));
            }
        });
    }

    private void assertMonotonicRateAfter(Runnable action) {
        simulation.runFor(Duration.ofSeconds(10));
        long startTimeMs = cluster.getImage().clusterTimeMs();

        action.run();
        for (int round = 0; round < 6; round++) {
            simulation.runFor(Duration.ofSeconds(10));
            cluster.quorum.changeLeader();
        }

        assertThat(cluster.getImage().clusterTimeMs() - startTimeMs).isBetween(59_000L, 61_000L);
    }

    private void assertNoJumpAfter(Runnable action) {
        simulation.runFor(Duration.ofSeconds(10));
        long previousTimeMs = cluster.getImage().clusterTimeMs();
        simulation.runUntil(() -> cluster.getImage().clusterTimeMs() > previousTimeMs);
        long startTimeMs = cluster.getImage().clusterTimeMs();
        long startNanos = simulation.getNowNanos();

        action.run();
        simulation.runFor(Duration.ofSeconds(10));

        long elapsedMs = Duration.ofNanos(simulation.getNowNanos() - startNanos).toMillis();
        // The tick that set startTimeMs was decided one commit latency before startNanos.
        assertThat(cluster.getImage().clusterTimeMs() - startTimeMs).isBetween(5_000L, elapsedMs + 100);
    }

    private void shiftAllClocks(Duration shift) {
        simulation.getNodes().forEach(node -> node.shiftWallClock(shift));
    }

    private void restartCluster(Runnable actionWhileStopped) {
        simulation.getNodes().forEach(SimulatedNode::crash);
        actionWhileStopped.run();
        cluster.controllerNodes.forEach(cluster::startController);
        List.of(1, 2, 3).forEach(cluster::restartBroker);
    }

    private long getLagMs() {
        return cluster.brokers.get(1).node.getWallClockMillis()
                - cluster.getImage().clusterTimeMs();
    }
}
