package io.tierlog.simulation.fault;

import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Moves wall clocks by up to 14 months in either direction. */
final class ClockFaults {
    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final FaultTimer timer;
    private final SimulatedNode skewedNode;

    ClockFaults(SimulatedCluster cluster, FaultTimer timer) {
        this.cluster = cluster;
        this.random = cluster.getSimulation().getRandom();
        this.timer = timer;
        this.skewedNode = cluster.chooseElement(cluster.getSimulation().getNodes());
    }

    void shiftOneClock() {
        skewedNode.shiftWallClock(drawShift());
    }

    /** Shifts some or all clocks by the same amount, and restarts no node, the controllers or every node. */
    void shiftClocks() {
        List<SimulatedNode> allNodes = cluster.getSimulation().getNodes();
        boolean shiftsAll = random.nextInt(3) == 0;
        List<SimulatedNode> nodes =
                allNodes.stream().filter(_ -> shiftsAll || random.nextBoolean()).toList();
        Duration shift = drawShift();
        nodes.forEach(node -> node.shiftWallClock(shift));
        if (random.nextBoolean()) {
            timer.runLater(() -> nodes.forEach(node -> node.shiftWallClock(shift.negated())));
        }
        if (random.nextBoolean()) {
            (random.nextBoolean() ? allNodes : cluster.getControllers().getNodes()).forEach(SimulatedNode::crash);
            timer.runLater(cluster::startAllNodes);
        }
    }

    private Duration drawShift() {
        return Duration.ofHours(random.nextInt(-10_000, 10_000));
    }
}
