package io.tierlog.simulation.fault;

import io.tierlog.metadata.DemotionCause;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.Simulation;
import java.time.Duration;

/** Makes one node slow: 50 ms for each disk task, 30 ms more for each frame that it receives, or a 150 ms pause in every second. */
public final class Slowdown {
    private final Simulation simulation;
    private final SimulatedNode node;
    private boolean ended;

    private Slowdown(Simulation simulation, SimulatedNode node) {
        this.simulation = simulation;
        this.node = node;
    }

    public static Slowdown startSlowdown(Simulation simulation, SimulatedNode node, DemotionCause cause) {
        Slowdown slowdown = new Slowdown(simulation, node);
        switch (cause) {
            case SLOW_DISK -> node.setWorkerLatency(Duration.ofMillis(45), Duration.ofMillis(55));
            case SLOW_NETWORK -> node.setReceiveDelay(Duration.ofMillis(30));
            case PAUSES -> slowdown.pauseRepeatedly();
        }
        return slowdown;
    }

    public void endSlowdown() {
        ended = true;
        node.setWorkerLatency(Duration.ofNanos(20_000), Duration.ofMillis(1));
        node.setReceiveDelay(Duration.ZERO);
    }

    private void pauseRepeatedly() {
        if (!ended) {
            node.pause();
            simulation.schedule(Duration.ofMillis(150), node::resume);
            simulation.schedule(Duration.ofSeconds(1), this::pauseRepeatedly);
        }
    }
}
