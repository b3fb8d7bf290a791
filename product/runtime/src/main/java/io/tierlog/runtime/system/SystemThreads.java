package io.tierlog.runtime.system;

import io.netty.util.concurrent.Future;
import io.tierlog.common.Metrics;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Threads;
import io.tierlog.common.io.Worker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the real threads of a node and ends them when it stops. Thread-safe. */
final class SystemThreads implements Threads {
    private static final Logger LOG = LoggerFactory.getLogger(SystemThreads.class);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

    private final List<NettyEventLoop> loops = new CopyOnWriteArrayList<>();
    private final List<ThreadPoolWorker> workers = new CopyOnWriteArrayList<>();
    private final Consumer<Throwable> fatalErrorHandler;

    SystemThreads(Metrics metrics, Consumer<Throwable> fatalErrorHandler) {
        this.fatalErrorHandler = fatalErrorHandler;
        metrics.registerGauge(
                "event_loop_max_lag_seconds",
                "Longest delay of a timer on any event loop in the last 30 to 60 seconds",
                () -> loops.stream()
                        .mapToDouble(loop -> loop.getRecentMaximumLagNanos() / 1e9)
                        .max()
                        .orElse(0));
        metrics.registerGauge(
                "event_loop_queued_tasks",
                "Tasks that wait for an event loop",
                () -> loops.stream()
                        .mapToInt(NettyEventLoop::getQueuedTaskCount)
                        .sum());
        metrics.registerGauge(
                "worker_queued_tasks",
                "Tasks that wait for a worker thread",
                () -> workers.stream()
                        .mapToInt(ThreadPoolWorker::getQueuedTaskCount)
                        .sum());
    }

    @Override
    public EventLoop createEventLoop(String name) {
        NettyEventLoop loop = new NettyEventLoop(name, fatalErrorHandler);
        loops.add(loop);
        return loop;
    }

    @Override
    public Worker createWorker(String name, int threadCount, Priority priority) {
        ThreadPoolWorker worker = new ThreadPoolWorker(name, threadCount, priority, fatalErrorHandler);
        workers.add(worker);
        return worker;
    }

    @Override
    public <T> List<T> runAll(List<Supplier<T>> tasks) {
        try {
            return ParallelCalls.applyToAll(tasks, Supplier::get);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("Start-up was interrupted", e);
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    @Override
    public int getProcessorCount() {
        return Runtime.getRuntime().availableProcessors();
    }

    void stopThreads() {
        long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
        List<Future<?>> terminations = new ArrayList<>();
        loops.forEach(loop -> terminations.add(loop.stopThread()));
        workers.forEach(ThreadPoolWorker::stopThreads);
        try {
            boolean haveEnded = true;
            for (Future<?> termination : terminations) {
                haveEnded &= termination.await(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            }
            for (ThreadPoolWorker worker : workers) {
                haveEnded &= worker.awaitTermination(deadlineNanos - System.nanoTime());
            }
            if (!haveEnded) {
                LOG.warn("Some threads did not end within timeout={}", STOP_TIMEOUT);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
