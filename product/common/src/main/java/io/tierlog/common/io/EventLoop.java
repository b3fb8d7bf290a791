package io.tierlog.common.io;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * One thread that owns mutable state. {@link #execute} is thread-safe and FIFO; a task that the loop submits to itself
 * runs after the I/O events of the current iteration, which makes it the point at which to flush a batch. A task must
 * not block. An exception that escapes a task is a defect and stops the node.
 */
public interface EventLoop extends Executor {
    /** Runs {@code task} on this loop after {@code delayNanos}. Called on this loop. */
    Timer schedule(long delayNanos, Runnable task);

    /** Runs {@code task} on this loop after {@code delay}. Called on this loop. */
    default Timer schedule(Duration delay, Runnable task) {
        return schedule(delay.toNanos(), task);
    }

    /**
     * Runs one of the callbacks as a task of this loop when {@code future} completes. Unlike with a dependent stage of
     * the future, an exception in a callback is not swallowed. {@code onFailure} receives the unwrapped cause.
     */
    default <T> void handleCompletion(
            CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        future.whenComplete((value, error) -> execute(() -> {
            if (error == null) {
                onSuccess.accept(value);
            } else {
                onFailure.accept(Futures.unwrapCause(error));
            }
        }));
    }
}
