package io.tierlog.benchmark.requests;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a small operation on its own thread, and records its longest duration. A failed attempt counts toward the next. */
final class DelayProbe implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DelayProbe.class);
    private static final Duration INTERVAL = Duration.ofMillis(5);

    private final AtomicLong maxDelayNanos = new AtomicLong();
    private final Thread thread;
    private volatile long startNanos = System.nanoTime();
    private volatile boolean closed;

    DelayProbe(Callable<?> operation) {
        thread = Thread.ofPlatform().daemon().start(() -> repeatOperation(operation));
    }

    /** Returns the longest duration since the previous call, including that of an operation that still runs. */
    long takeMaxDelayMs() {
        return TimeUnit.NANOSECONDS.toMillis(Math.max(maxDelayNanos.getAndSet(0), System.nanoTime() - startNanos));
    }

    @Override
    public void close() {
        closed = true;
        try {
            thread.join();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void repeatOperation(Callable<?> operation) {
        while (!closed) {
            try {
                operation.call();
                maxDelayNanos.accumulateAndGet(System.nanoTime() - startNanos, Math::max);
                startNanos = System.nanoTime() + INTERVAL.toNanos();
                Thread.sleep(INTERVAL);
            } catch (Exception e) {
                LOG.warn("An operation of the other client failed: {}", e.toString());
            }
        }
    }
}
