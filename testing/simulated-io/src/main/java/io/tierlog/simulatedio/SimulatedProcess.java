package io.tierlog.simulatedio;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tierlog.common.Metrics;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Threads;
import io.tierlog.common.io.Worker;
import java.util.ArrayList;
import java.util.List;

/** One incarnation of a node, from a start to a crash. */
final class SimulatedProcess implements Clock, Threads {
    /** Heap buffers without leak detection, which the garbage collector frees after a crash. */
    private static final ByteBufAllocator ALLOCATOR = new UnpooledByteBufAllocator(false, true);

    final SimulatedNode node;
    final NodeEnvironment environment;
    long monotonicOriginNanos;
    private final List<Event> deferredEvents = new ArrayList<>();
    private boolean isAlive = true;
    private boolean isPaused;

    SimulatedProcess(SimulatedNode node) {
        this.node = node;
        // The origin differs in each process, which exposes comparisons of monotonic times across processes.
        this.monotonicOriginNanos = node.random.nextLong(1L << 40, 1L << 50);
        this.environment = new NodeEnvironment(
                this,
                node.random.split(),
                this,
                new ProcessDisk(node.getDisk(), this),
                new ProcessNetwork(node.simulation.getNetwork(), this),
                ALLOCATOR,
                new Metrics(),
                this::stopWithError,
                node.getRelease());
    }

    @Override
    public long getMonotonicNanos() {
        return monotonicOriginNanos + node.simulation.getNowNanos();
    }

    @Override
    public long getWallClockMillis() {
        return node.getWallClockMillis();
    }

    @Override
    public EventLoop createEventLoop(String name) {
        return new SimulatedEventLoop(this, name);
    }

    @Override
    public Worker createWorker(String name, int threadCount, Priority priority) {
        return new SimulatedWorker(this, name, threadCount);
    }

    @Override
    public int getProcessorCount() {
        return node.getProcessorCount();
    }

    boolean isAlive() {
        return isAlive;
    }

    void checkAlive() {
        if (!isAlive) {
            throw new ProcessTerminatedError(node.getName());
        }
    }

    void terminate() {
        isAlive = false;
        deferredEvents.clear();
    }

    boolean isPaused() {
        return isPaused;
    }

    void setPaused(boolean isPaused) {
        this.isPaused = isPaused;
        requeueDeferredEvents();
    }

    void deferEvent(Event event) {
        deferredEvents.add(event);
    }

    void requeueDeferredEvents() {
        node.simulation.requeueEvents(deferredEvents);
        deferredEvents.clear();
    }

    void handleFatalError(Throwable error) {
        if (isAlive) {
            node.handleFatalError(error);
        }
    }

    private void stopWithError(Throwable error) {
        handleFatalError(error);
        if (node.simulation.getCurrentThread() != null) {
            throw new ProcessTerminatedError(node.getName());
        }
    }
}
