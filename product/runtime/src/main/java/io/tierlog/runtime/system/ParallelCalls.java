package io.tierlog.runtime.system;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs blocking calls concurrently. */
public final class ParallelCalls {
    /** A blocking function. */
    public interface Call<T, R> {
        R applyTo(T input) throws Exception;
    }

    private ParallelCalls() {}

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
