package io.tierlog.tiering.tail;

/** A token bucket for the PUTs of one stream. It holds few tokens, so that PUTs under load are evenly spaced. Not thread-safe. */
final class PutBudget {
    static final int BURST_COUNT = 3;

    private final long intervalNanos;
    private long nextTokenNanos;

    PutBudget(int maxPutsPerSecond) {
        this.intervalNanos = Math.ceilDiv(1_000_000_000L, maxPutsPerSecond);
    }

    /** Returns the time from which a token is available. */
    long getNextTokenNanos() {
        return nextTokenNanos;
    }

    void takeToken(long nowNanos) {
        nextTokenNanos = Math.max(nextTokenNanos, nowNanos - (BURST_COUNT - 1) * intervalNanos) + intervalNanos;
    }
}
