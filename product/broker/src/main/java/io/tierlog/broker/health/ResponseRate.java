package io.tierlog.broker.health;

import io.tierlog.common.Metrics;
import io.tierlog.common.io.Clock;

/** The moving average of what a broker sends to its clients. Owned by one event loop. */
final class ResponseRate {
    /** Longer than the delays that demote a broker, so that a burst still counts during the pauses that it causes. */
    private static final double AVERAGING_SECONDS = 5;

    /** A fetch costs about as much CPU time as sending this many bytes, so many consumers of small records count too. */
    private static final double FETCH_OVERHEAD_BYTES = 4096;

    private final Metrics metrics;
    private final Clock clock;
    private long sampleNanos;
    private double totalBytes;
    private double bytesPerSecond;

    ResponseRate(Metrics metrics, Clock clock) {
        this.metrics = metrics;
        this.clock = clock;
        this.sampleNanos = clock.getMonotonicNanos();
    }

    /** Takes a sample of the listener's counters, and returns the average. */
    int sampleMegabytesPerSecond() {
        long nowNanos = clock.getMonotonicNanos();
        double newTotalBytes = metrics.getValue("client_sent_bytes_total")
                + FETCH_OVERHEAD_BYTES * metrics.getValue("client_requests_total{api=\"fetch\"}");
        bytesPerSecond = bytesPerSecond * Math.exp((sampleNanos - nowNanos) / 1e9 / AVERAGING_SECONDS)
                + (newTotalBytes - totalBytes) / AVERAGING_SECONDS;
        sampleNanos = nowNanos;
        totalBytes = newTotalBytes;
        return (int) (bytesPerSecond / 1e6);
    }
}
