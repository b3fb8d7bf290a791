package io.tierlog.server.bucket;

import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a step that waits for the store, on a thread of its own, also after failures. Thread-safe. */
final class PeriodicTask implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PeriodicTask.class);

    interface Step {
        void runStep() throws IOException, InterruptedException;
    }

    private final Thread thread;
    private volatile @Nullable String failure;

    PeriodicTask(String name, Duration interval, Step step) {
        this.thread = Thread.ofPlatform().name(name).daemon().unstarted(() -> repeatStep(interval, step));
    }

    void start() {
        thread.start();
    }

    /** Returns why the last step has failed, or null. */
    @Nullable
    String getFailure() {
        return failure;
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void repeatStep(Duration interval, Step step) {
        try {
            while (true) {
                try {
                    step.runStep();
                    failure = null;
                } catch (IOException | RuntimeException e) {
                    String message = String.valueOf(e.getMessage());
                    if (!message.equals(failure)) {
                        LOG.warn("A step of task={} failed and will be retried: {}", thread.getName(), e.toString());
                    }
                    failure = message;
                }
                Thread.sleep(interval);
            }
        } catch (InterruptedException _) {
            // The reader is stopping.
        }
    }
}
