package io.tierlog.runtime.system;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Gatherers;

/** Runs blocking calls concurrently. */
public final class ParallelCalls {
    /** A blocking function. */
    public interface Call<T, R> {
        R applyTo(T input) throws Exception;
    }

    /** A blocking function that does I/O. */
    public interface IoCall<T, R> {
        R applyTo(T input) throws IOException, InterruptedException;
    }

    private ParallelCalls() {}

    /** Returns the results in the order of {@code inputs}. A failure interrupts the calls that have not completed. */
    public static <T, R> List<R> applyToAll(Collection<T> inputs, int maxConcurrentCalls, IoCall<T, R> call)
            throws IOException {
        try {
            return inputs.stream()
                    .gather(Gatherers.mapConcurrent(maxConcurrentCalls, input -> {
                        try {
                            return call.applyTo(input);
                        } catch (IOException failure) {
                            throw new UncheckedIOException(failure);
                        } catch (InterruptedException interruption) {
                            throw new CancellationException("The call for " + input + " was interrupted");
                        }
                    }))
                    .toList();
        } catch (UncheckedIOException failure) {
            throw failure.getCause();
        }
    }

    /** Returns the results in the order of {@code inputs}, after all calls have ended. */
    public static <T, R> List<R> applyToAll(Collection<T> inputs, Call<T, R> call) throws InterruptedException {
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            List<R> results = new ArrayList<>();
            List<Callable<R>> tasks = inputs.stream()
                    .<Callable<R>>map(input -> () -> call.applyTo(input))
                    .toList();
            for (Future<R> result : executor.invokeAll(tasks)) {
                results.add(result.get());
            }
            return results;
        } catch (ExecutionException failure) {
            throw new CompletionException(failure.getCause());
        }
    }
}
