package io.tierlog.systemtests.scenarios;

import static io.tierlog.systemtests.harness.Conditions.waitUntil;

import io.tierlog.systemtests.harness.Conditions;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Repeats a step on its own thread until it is stopped or the step fails. */
final class BackgroundTask implements AutoCloseable {
    /** One iteration. */
    interface Step {
        void runStep() throws Exception;
    }

    private final FutureTask<Void> result;
    private final AtomicLong stepCount = new AtomicLong();
    private volatile boolean stopped;

    /** Starts the thread, which closes {@code resource} at its end. */
    BackgroundTask(Duration interval, Step step, AutoCloseable resource) {
        result = new FutureTask<>(() -> {
            try (resource) {
                while (!stopped) {
                    step.runStep();
                    stepCount.incrementAndGet();
                    Thread.sleep(interval);
                }
            }
            return null;
        });
        Thread.ofPlatform().daemon().start(result);
    }

    /** Waits until {@code count} more steps are complete, or throws the failure of a step. */
    void waitForSteps(int count) throws Exception {
        long expectedCount = stepCount.get() + count;
        waitUntil(count + " more steps are complete", () -> result.isDone() || stepCount.get() >= expectedCount);
        if (result.isDone()) {
            result.get();
        }
    }

    /** Waits for the current step, and throws the failure of any step. */
    void stop() throws Exception {
        stopped = true;
        result.get(Conditions.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        stopped = true;
        result.cancel(true);
    }
}
