package io.tierlog.simulatedio;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;

/** Runs tasks in submission order, each after a few microseconds, so that the loops of a node interleave at random. */
final class SimulatedEventLoop extends SimulatedThread implements EventLoop {
    private static final LatencyRange TASK_LATENCY = new LatencyRange(1_000, 30_000);
    private static final long MAX_DELAY_NANOS = Long.MAX_VALUE / 2;

    private long lastTaskNanos;

    SimulatedEventLoop(SimulatedProcess process, String name) {
        super(process, name);
    }

    @Override
    public void execute(Runnable task) {
        lastTaskNanos = Math.max(lastTaskNanos, simulation.getNowNanos() + TASK_LATENCY.drawNanos(process.node.random));
        simulation.scheduleAt(lastTaskNanos, this, task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        checkCurrentThread("EventLoop.schedule");
        // Time always advances, so that a timer that repeats with no delay cannot stop the simulation.
        long boundedNanos = Math.clamp(delayNanos, TASK_LATENCY.minimumNanos(), MAX_DELAY_NANOS);
        return simulation.scheduleAt(simulation.getNowNanos() + boundedNanos, this, task);
    }

    @Override
    boolean isSuspended() {
        return super.isSuspended() || process.node.isLoopBlocked(name);
    }
}
