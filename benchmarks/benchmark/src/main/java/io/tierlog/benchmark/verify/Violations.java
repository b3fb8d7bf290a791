package io.tierlog.benchmark.verify;

import java.util.ArrayList;
import java.util.List;

/** Collects the reasons why a run is void. Keeps the first messages and counts the rest. Thread-safe. */
public final class Violations {
    private static final int MAX_MESSAGE_COUNT = 20;

    private final List<String> messages = new ArrayList<>();
    private long omittedCount;

    public synchronized void add(String message) {
        if (messages.size() < MAX_MESSAGE_COUNT) {
            messages.add(message);
        } else {
            omittedCount++;
        }
    }

    public synchronized List<String> getMessages() {
        List<String> result = new ArrayList<>(messages);
        if (omittedCount > 0) {
            result.add(omittedCount + " more violations");
        }
        return List.copyOf(result);
    }

    /** Starts a daemon thread whose uncaught exception is a violation. */
    public Thread startThread(String name, Runnable task) {
        return Thread.ofPlatform()
                .name(name)
                .daemon()
                .uncaughtExceptionHandler((thread, failure) -> add(name + " failed: " + failure))
                .start(task);
    }
}
