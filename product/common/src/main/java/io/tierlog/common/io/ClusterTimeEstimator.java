package io.tierlog.common.io;

/**
 * Continues the cluster time while a node gets no metadata, so that what it writes then does not look older than it is. The estimate
 * is too high while the controllers have no quorum, so it must only stamp state, and never expire it. Owned by one thread.
 */
public final class ClusterTimeEstimator {
    private final Clock clock;
    private long observedTimeMs = Long.MIN_VALUE;
    private long observedNanos;
    private long estimatedTimeMs = Long.MIN_VALUE;

    public ClusterTimeEstimator(Clock clock) {
        this.clock = clock;
    }

    /** Returns the estimate, which never decreases. It must be called for each image, with that image's {@code clusterTimeMs}. */
    public long estimateTimeMs(long clusterTimeMs) {
        long nowNanos = clock.getMonotonicNanos();
        if (clusterTimeMs != observedTimeMs) {
            observedTimeMs = clusterTimeMs;
            observedNanos = nowNanos;
        }
        estimatedTimeMs = Math.max(estimatedTimeMs, clusterTimeMs + (nowNanos - observedNanos) / 1_000_000);
        return estimatedTimeMs;
    }
}
