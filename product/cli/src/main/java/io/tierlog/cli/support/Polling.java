package io.tierlog.cli.support;

import java.io.IOException;
import java.time.Duration;

/** Waits for conditions by polling them. */
public final class Polling {
    private static final long INTERVAL_MS = 50;

    /** A condition whose evaluation may do I/O. */
    public interface Condition {
        boolean isMet() throws IOException, InterruptedException;
    }

    private Polling() {}

    /** Returns whether {@code condition} was met before {@code timeout}. It is evaluated at least once. */
    public static boolean waitUntil(Duration timeout, Condition condition) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (!condition.isMet()) {
            if (System.nanoTime() - startNanos >= timeout.toNanos()) {
                return false;
            }
            Thread.sleep(INTERVAL_MS);
        }
        return true;
    }
}
