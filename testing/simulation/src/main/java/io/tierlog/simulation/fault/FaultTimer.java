package io.tierlog.simulation.fault;

import io.tierlog.simulatedio.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Ends each fault after a random time, or all of them at once. */
final class FaultTimer {
    private final Simulation simulation;
    private final int maxDurationMs;
    private final List<Runnable> pendingRepairs = new ArrayList<>();

    FaultTimer(Simulation simulation, int maxDurationMs) {
        this.simulation = simulation;
        this.maxDurationMs = maxDurationMs;
    }

    void applyTemporarily(Runnable fault, Runnable repair) {
        fault.run();
        runLater(repair);
    }

    void runLater(Runnable repair) {
        runAfter(Duration.ofMillis(simulation.getRandom().nextInt(maxDurationMs)), repair);
    }

    void runAfter(Duration delay, Runnable repair) {
        pendingRepairs.add(repair);
        simulation.schedule(delay, () -> {
            if (pendingRepairs.remove(repair)) {
                repair.run();
            }
        });
    }

    void repairAll() {
        while (!pendingRepairs.isEmpty()) {
            pendingRepairs.removeFirst().run();
        }
    }
}
