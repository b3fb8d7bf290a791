package io.tierlog.simulatedio;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Threads;
import io.tierlog.common.io.Worker;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
    private final Simulation simulation = new Simulation(42);
    private final SimulatedNode node = simulation.createNode("node");
    private final Threads threads = node.start().threads();

    @Test
    void reordersParallelTasksReproducibly() {
        assertThat(runParallelTasks(1)).isEqualTo(runParallelTasks(1)).isNotEqualTo(runParallelTasks(2));
    }

    @Test
    void dropsTasksOfDeadProcess() {
        List<String> results = new ArrayList<>();
        threads.createEventLoop("loop").execute(() -> results.add("old"));
        node.crash();
        node.start().threads().createEventLoop("loop").execute(() -> results.add("new"));
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(results).containsExactly("new");
    }

    @Test
    void defersOnlyStalledWorkersAndKeepsTheirOrder() {
        List<String> results = new ArrayList<>();
        Worker stalled = threads.createWorker("wal", 1, Threads.Priority.LIVE);
        node.stallWorkers("wal"::equals);
        stalled.execute(() -> results.add("first"));
        threads.createWorker("other", 1, Threads.Priority.LIVE).execute(() -> results.add("other"));
        simulation.runFor(Duration.ofSeconds(1));
        stalled.execute(() -> results.add("second"));
        assertThat(results).containsExactly("other");
        node.resumeWorkers();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(results).containsExactly("other", "first", "second");
    }

    @Test
    void shiftsOnlyTheWallClock() {
        Clock clock = node.getEnvironment().clock();
        long startNanos = clock.getMonotonicNanos();
        node.shiftWallClock(Duration.ofSeconds(-5));
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(clock.getMonotonicNanos() - startNanos).isEqualTo(2_000_000_000L);
        assertThat(clock.getWallClockMillis()).isEqualTo(SimulatedNode.INITIAL_WALL_CLOCK_MILLIS - 3000);
    }

    @Test
    void reportsFatalErrorWithSeedAndEndsTheTask() {
        List<String> results = new ArrayList<>();
        Consumer<Throwable> handler = node.getEnvironment().fatalErrorHandler();
        threads.createEventLoop("loop").execute(() -> {
            handler.accept(new IOException("sync failed"));
            results.add("continued");
        });
        assertThatThrownBy(() -> simulation.runFor(Duration.ofSeconds(1)))
                .hasMessageContainingAll("seed=42", "sync failed");
        assertThat(results).isEmpty();
        assertThat(node.isRunning()).isFalse();
    }

    @Test
    void reportsTimerScheduledFromAnotherThreadEvenIfFutureSwallowsTheException() {
        EventLoop loop = threads.createEventLoop("loop");
        threads.createWorker("worker", 1, Threads.Priority.LIVE).submit(() -> loop.schedule(1, () -> {}));
        assertThatThrownBy(() -> simulation.runFor(Duration.ofSeconds(1))).hasMessageContaining("thread=node/worker");
    }

    @Test
    void runsHookAfterEveryEventAndReportsTimeout() {
        AtomicInteger hookCount = new AtomicInteger();
        simulation.addEventHook(hookCount::incrementAndGet);
        simulation.schedule(Duration.ofSeconds(1), () -> {});
        simulation.schedule(Duration.ofSeconds(3), () -> {});
        assertThatThrownBy(() -> simulation.runUntil(() -> false, Duration.ofSeconds(2)))
                .hasMessageContaining("seed=42");
        assertThat(hookCount).hasValue(1);
    }

    private static List<Integer> runParallelTasks(long seed) {
        Simulation simulation = new Simulation(seed);
        Worker worker =
                simulation.createNode("node").start().threads().createWorker("worker", 4, Threads.Priority.LIVE);
        List<Integer> order = new ArrayList<>();
        IntStream.range(0, 50).forEach(index -> worker.execute(() -> order.add(index)));
        simulation.runUntil(() -> order.size() == 50);
        return order;
    }
}
