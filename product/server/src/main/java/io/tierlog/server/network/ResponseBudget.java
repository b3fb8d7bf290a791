package io.tierlog.server.network;

import java.util.concurrent.atomic.AtomicLong;

/** Counts the response bytes that the sockets of a broker have not accepted. Thread-safe. */
final class ResponseBudget {
    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    ResponseBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Adds {@code bytes}, which is negative for a release. */
    void addBytes(long bytes) {
        usedBytes.addAndGet(bytes);
    }

    long getUsedBytes() {
        return usedBytes.get();
    }

    long getLimitBytes() {
        return limitBytes;
    }
}
