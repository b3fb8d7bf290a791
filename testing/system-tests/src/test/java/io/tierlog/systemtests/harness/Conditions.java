package io.tierlog.systemtests.harness;

import io.tierlog.cli.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;

/** Waits for conditions on a running cluster. */
public final class Conditions {
    /** Generous, because tests must pass on a loaded machine with two cores. */
    public static final Duration TIMEOUT = Duration.ofMinutes(2);

    private Conditions() {}

    public static void waitUntil(String description, Callable<Boolean> condition)
            throws IOException, InterruptedException {
        waitUntil(description, TIMEOUT, condition);
    }

    /** Repeats {@code query}, which must change nothing, until it returns without an exception. */
    public static <T> T repeatQuery(String description, Callable<T> query) throws IOException, InterruptedException {
        AtomicReference<T> result = new AtomicReference<>();
        waitUntil(description + " succeeds", () -> {
            result.set(query.call());
            return true;
        });
        return result.get();
    }

    /** Polls {@code condition}. An exception counts as false, and the last one is the cause of the failure. */
    public static void waitUntil(String description, Duration timeout, Callable<Boolean> condition)
            throws IOException, InterruptedException {
        AtomicReference<Exception> lastFailure = new AtomicReference<>();
        boolean met = Polling.waitUntil(timeout, () -> {
            try {
                lastFailure.set(null);
                return condition.call();
            } catch (InterruptedException interruption) {
                throw interruption;
            } catch (Exception failure) {
                lastFailure.set(failure);
                return false;
            }
        });
        if (!met) {
            throw new AssertionError(
                    "Timed out after %d s waiting until %s".formatted(timeout.toSeconds(), description),
                    lastFailure.get());
        }
    }
}
