package io.tierlog.common.io;

import io.tierlog.common.Backoff;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Compositions of futures and event loops. */
public final class Futures {
    private Futures() {}

    /** Returns a future with the outcome of {@code future} that completes on {@code loop}. */
    public static <T> CompletableFuture<T> completeOn(EventLoop loop, CompletableFuture<T> future) {
        CompletableFuture<T> result = new CompletableFuture<>();
        loop.handleCompletion(future, result::complete, result::completeExceptionally);
        return result;
    }

    /** Starts {@code operation} on {@code loop}, from any thread. */
    public static <T> CompletableFuture<T> startOn(EventLoop loop, Supplier<CompletableFuture<T>> operation) {
        CompletableFuture<T> result = new CompletableFuture<>();
        loop.execute(() -> forwardOutcome(operation.get(), result));
        return result;
    }

    /** Completes {@code target} like {@code source}, on the thread that completes it. */
    public static <T> void forwardOutcome(CompletableFuture<T> source, CompletableFuture<T> target) {
        source.whenComplete((value, error) -> {
            if (error == null) {
                target.complete(value);
            } else {
                target.completeExceptionally(unwrapCause(error));
            }
        });
    }

    public static Throwable unwrapCause(Throwable error) {
        return error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
    }

    /**
     * Repeats {@code operation}, with backoff, until it succeeds or {@code isRetriable} rejects its failure. Called and
     * completed on {@code loop}.
     */
    public static <T> CompletableFuture<T> retryOperation(
            EventLoop loop,
            Backoff backoff,
            Supplier<CompletableFuture<T>> operation,
            Predicate<Throwable> isRetriable) {
        CompletableFuture<T> result = new CompletableFuture<>();
        startAttempt(loop, backoff, operation, isRetriable, result);
        return result;
    }

    private static <T> void startAttempt(
            EventLoop loop,
            Backoff backoff,
            Supplier<CompletableFuture<T>> operation,
            Predicate<Throwable> isRetriable,
            CompletableFuture<T> result) {
        loop.handleCompletion(operation.get(), result::complete, error -> {
            if (isRetriable.test(error)) {
                loop.schedule(
                        backoff.computeNextDelay(), () -> startAttempt(loop, backoff, operation, isRetriable, result));
            } else {
                result.completeExceptionally(error);
            }
        });
    }
}
