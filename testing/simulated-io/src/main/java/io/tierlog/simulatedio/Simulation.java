package io.tierlog.simulatedio;

import io.tierlog.common.io.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An event queue with virtual time, in which nodes, a network and an object store run on the caller's thread. The same
 * seed and the same calls give the same execution.
 *
 * <p>An exception that escapes a node's task, or a call of its fatal error handler, crashes the node and makes the run
 * method throw an {@link AssertionError} with the seed, unless {@link SimulatedNode#allowFatalErrors} accepts it.
 */
public final class Simulation {
    /** The virtual time that the methods without a timeout parameter allow. */
    public static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(5);

    private final long seed;
    private final SplittableRandom random;
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final List<Runnable> eventHooks = new ArrayList<>();
    private final SimulatedNetwork network;
    private final SimulatedObjectStore objectStore;
    private long nowNanos;
    private long nextSequence;
    private long eventCount;
    private long traceHash;
    private boolean isInsideEvent;
    private @Nullable SimulatedThread currentThread;
    private @Nullable AssertionError unreportedFailure;

    public Simulation(long seed) {
        this.seed = seed;
        this.random = new SplittableRandom(seed);
        this.network = new SimulatedNetwork(this, random.split());
        this.objectStore = new SimulatedObjectStore(this, random.split());
    }

    /** Adds a stopped node with an empty disk; {@code name} is also its host name. */
    public SimulatedNode createNode(String name) {
        SimulatedNode node = new SimulatedNode(this, name, nodes.size(), random.split());
        nodes.add(node);
        return node;
    }

    public List<SimulatedNode> getNodes() {
        return Collections.unmodifiableList(nodes);
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public SimulatedObjectStore getObjectStore() {
        return objectStore;
    }

    public long getSeed() {
        return seed;
    }

    /** Returns the generator for the test's own choices. */
    public RandomGenerator getRandom() {
        return random;
    }

    /** Returns the virtual time since the start of the simulation. */
    public long getNowNanos() {
        return nowNanos;
    }

    public long getEventCount() {
        return eventCount;
    }

    /** Returns a hash of the times and the order of all events so far, to compare two runs of one seed. */
    public long getTraceHash() {
        return traceHash;
    }

    /** Registers a check that runs after every event. */
    public void addEventHook(Runnable hook) {
        eventHooks.add(hook);
    }

    /** Schedules a task that belongs to no node, such as a fault. An exception in it escapes the run method. */
    public Timer schedule(Duration delay, Runnable task) {
        return scheduleAt(nowNanos + delay.toNanos(), null, task);
    }

    /** Advances the virtual time by {@code duration}. */
    public void runFor(Duration duration) {
        tryRunUntil(() -> false, duration);
    }

    public void runUntil(BooleanSupplier condition) {
        runUntil(condition, DEFAULT_TIMEOUT);
    }

    /** Runs events until {@code condition} holds, and throws an {@link AssertionError} after {@code timeout}. */
    public void runUntil(BooleanSupplier condition, Duration timeout) {
        if (!tryRunUntil(condition, timeout)) {
            throw new AssertionError("The condition did not hold within timeout=%s (seed=%d)".formatted(timeout, seed));
        }
    }

    /** Runs events until {@code condition} holds or {@code timeout} has passed, and returns whether it holds. */
    public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
        if (isInsideEvent) {
            throw new IllegalStateException("Cannot run the simulation from within an event (seed=" + seed + ")");
        }
        long deadlineNanos = nowNanos + timeout.toNanos();
        throwUnreportedFailure();
        while (!condition.getAsBoolean()) {
            if (!runNextEvent(deadlineNanos)) {
                nowNanos = deadlineNanos;
                return condition.getAsBoolean();
            }
        }
        return true;
    }

    /** Runs events until {@code future} completes; a failure is thrown as a {@link CompletionException}. */
    public <T> T await(CompletableFuture<T> future) {
        runUntil(future::isDone);
        return future.join();
    }

    /** Runs events until {@code future} completes, and returns the cause of its failure. */
    public Throwable awaitFailure(CompletableFuture<?> future) {
        runUntil(future::isDone);
        if (!future.isCompletedExceptionally()) {
            throw new AssertionError(
                    "Expected a failure, but the future has value=%s (seed=%d)".formatted(future.join(), seed));
        }
        return future.exceptionNow();
    }

    Event scheduleAt(long timeNanos, @Nullable SimulatedThread thread, Runnable task) {
        Event event = new Event(timeNanos, nextSequence++, thread, task);
        events.add(event);
        return event;
    }

    /** Queues deferred events again. They keep their times, so they run first and in their original order. */
    void requeueEvents(List<Event> deferredEvents) {
        events.addAll(deferredEvents);
    }

    @Nullable
    SimulatedThread getCurrentThread() {
        return currentThread;
    }

    void reportFailure(String description, Throwable cause) {
        if (unreportedFailure == null) {
            unreportedFailure = new AssertionError(
                    "%s (seed=%d, timeMs=%d): %s".formatted(description, seed, nowNanos / 1_000_000, cause), cause);
        }
    }

    private boolean runNextEvent(long deadlineNanos) {
        while (!events.isEmpty() && events.element().timeNanos <= deadlineNanos) {
            Event event = events.remove();
            Runnable task = event.task;
            SimulatedThread thread = event.thread;
            if (task == null || (thread != null && !thread.process.isAlive())) {
                continue;
            }
            if (thread != null && thread.isSuspended()) {
                thread.process.deferEvent(event);
                continue;
            }
            nowNanos = Math.max(nowNanos, event.timeNanos);
            eventCount++;
            traceHash = (traceHash * 31 + nowNanos) * 31 + event.sequence;
            runTask(thread, task);
            throwUnreportedFailure();
            for (int index = 0; index < eventHooks.size(); index++) {
                eventHooks.get(index).run();
            }
            return true;
        }
        return false;
    }

    private void runTask(@Nullable SimulatedThread thread, Runnable task) {
        isInsideEvent = true;
        currentThread = thread;
        try {
            task.run();
        } catch (ProcessTerminatedError _) {
            // The crash has been applied already; the error only ends the task.
        } catch (RuntimeException | Error error) {
            if (thread == null) {
                throw error;
            }
            thread.process.handleFatalError(error);
        } finally {
            isInsideEvent = false;
            currentThread = null;
        }
    }

    private void throwUnreportedFailure() {
        AssertionError failure = unreportedFailure;
        if (failure != null) {
            unreportedFailure = null;
            throw failure;
        }
    }
}
