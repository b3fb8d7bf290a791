package io.tierlog.controller.raft;

import java.io.InterruptedIOException;
import java.time.Duration;

/** Sleeps on the threads of blocking Raft calls. */
final class Delays {
    private Delays() {}

    static void sleepBeforeRetry(Duration delay) throws InterruptedIOException {
        try {
            Thread.sleep(delay);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted between two attempts of a call to another controller");
        }
    }
}
