package io.tierlog.server.network;

import io.tierlog.common.io.Clock;

/**
 * Classifies a connection by the mean interval of its Produce requests. An idempotent producer has at most five requests
 * in flight, so only a frequent writer depends on the shortest round trip. See journal/request-path.md.
 */
final class WriteFrequency {
    private static final int REQUESTS_PER_SAMPLE = 8;
    private static final int SMOOTHING_SAMPLE_COUNT = 4;

    /** Between the two intervals a connection keeps its class. */
    private static final long FREQUENT_INTERVAL_NANOS = 8_000_000;

    private static final long INFREQUENT_INTERVAL_NANOS = 13_000_000;

    private static final int MIN_SERIAL_REQUEST_COUNT = 128;

    private long requestCount;
    private long lastPipelinedCount;
    private long sampleStartNanos;
    private long meanIntervalNanos;
    private boolean infrequent;
    private boolean idle;
    private long idleStartNanos;
    private long idleNanos;
    private int idleCount;

    /**
     * Reports the last outstanding response on a loop with a poll interval. That interval makes a producer that waits for
     * each response look infrequent, so its time from a response to the next request counts instead.
     */
    void recordIdleStart(Clock clock) {
        idle = true;
        idleStartNanos = clock.getMonotonicNanos();
    }

    void recordRequest(Clock clock) {
        if (idle) {
            idle = false;
            idleCount++;
            idleNanos += clock.getMonotonicNanos() - idleStartNanos;
        }
        if (requestCount++ % REQUESTS_PER_SAMPLE != 0) {
            return;
        }
        long nowNanos = clock.getMonotonicNanos();
        if (requestCount > 1) {
            long intervalNanos =
                    (idleCount == REQUESTS_PER_SAMPLE ? idleNanos : nowNanos - sampleStartNanos) / REQUESTS_PER_SAMPLE;
            meanIntervalNanos += (intervalNanos - meanIntervalNanos) / SMOOTHING_SAMPLE_COUNT;
            infrequent = meanIntervalNanos > (infrequent ? FREQUENT_INTERVAL_NANOS : INFREQUENT_INTERVAL_NANOS);
        }
        sampleStartNanos = nowNanos;
        idleNanos = 0;
        idleCount = 0;
    }

    /** Reports that the next request did not wait for the response to the previous one. */
    void recordPipelining() {
        lastPipelinedCount = requestCount;
    }

    /** Returns whether the producer has one request in flight, at intervals that a paced commit would nearly fill. */
    boolean isRoundTripBound() {
        return requestCount - lastPipelinedCount >= MIN_SERIAL_REQUEST_COUNT
                && meanIntervalNanos < FREQUENT_INTERVAL_NANOS;
    }

    boolean isInfrequent() {
        return infrequent;
    }
}
