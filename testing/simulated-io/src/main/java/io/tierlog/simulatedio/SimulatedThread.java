package io.tierlog.simulatedio;

/** A thread of one process. Its events are dropped after a crash and deferred during a pause. */
class SimulatedThread {
    final Simulation simulation;
    final SimulatedProcess process;
    final String name;

    SimulatedThread(SimulatedProcess process, String name) {
        this.simulation = process.node.simulation;
        this.process = process;
        this.name = name;
    }

    boolean isSuspended() {
        return process.isPaused();
    }

    /** Rejects a call from another simulated thread. A test may make the call from outside any thread. */
    final void checkCurrentThread(String operation) {
        SimulatedThread current = simulation.getCurrentThread();
        if (current != null && !current.equals(this)) {
            IllegalStateException error = new IllegalStateException(
                    "%s must be called on thread=%s, but was called on thread=%s".formatted(operation, this, current));
            // A dependent stage of a future would swallow the exception.
            simulation.reportFailure("Thread confinement violated", error);
            throw error;
        }
    }

    @Override
    public final String toString() {
        return process.node.getName() + "/" + name;
    }
}
