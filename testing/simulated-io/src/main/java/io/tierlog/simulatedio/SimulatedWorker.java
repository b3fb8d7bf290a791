package io.tierlog.simulatedio;

import io.tierlog.common.io.Worker;

/** Each task occupies the least busy thread for a random time and takes effect, atomically, at the end of that time. */
final class SimulatedWorker extends SimulatedThread implements Worker {
    private final long[] busyUntilNanos;

    SimulatedWorker(SimulatedProcess process, String name, int threadCount) {
        super(process, name);
        if (threadCount < 1) {
            throw new IllegalArgumentException(
                    "threadCount=%d of worker=%s must be positive".formatted(threadCount, name));
        }
        this.busyUntilNanos = new long[threadCount];
    }

    @Override
    public void execute(Runnable task) {
        int threadIndex = 0;
        for (int index = 1; index < busyUntilNanos.length; index++) {
            if (busyUntilNanos[index] < busyUntilNanos[threadIndex]) {
                threadIndex = index;
            }
        }
        long startNanos = Math.max(simulation.getNowNanos(), busyUntilNanos[threadIndex]);
        busyUntilNanos[threadIndex] = startNanos + process.node.drawWorkerLatencyNanos();
        simulation.scheduleAt(busyUntilNanos[threadIndex], this, task);
    }

    @Override
    boolean isSuspended() {
        return super.isSuspended() || process.node.isWorkerStalled(name);
    }
}
