package io.tierlog.common.io;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Threads for blocking disk calls and long computations. Tasks start in submission order, so a worker with one thread
 * runs them sequentially. A task never waits for another task or a future, because the simulator runs every task on
 * one thread. The submitter bounds the number of tasks. An exception that escapes {@link #execute} stops the node.
 */
public interface Worker extends Executor {
    /** Runs {@code task}; the future fails with any checked or unchecked exception that the task throws. */
    default <T> CompletableFuture<T> submit(Callable<T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        execute(() -> {
            try {
                result.complete(task.call());
            } catch (Exception e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }
}
