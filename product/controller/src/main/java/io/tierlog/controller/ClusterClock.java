package io.tierlog.controller;

import io.tierlog.common.io.Clock;
import java.time.Duration;

/**
 * Computes the cluster time, by which retention measures age. It advances by elapsed monotonic time alone, so no wall
 * clock can make a record older. Time without an active controller does not count, which only keeps data longer. Owned
 * by the controller's loop; it outlives leaderships.
 */
final class ClusterClock {
    /**
     * The most that one tick adds. Brokers stamp offset commits and producer state with the last tick that they have
     * received, so a longer step after a lost quorum would make fresh entries as old as the outage.
     */
    private static final long MAX_STEP_NANOS = Duration.ofSeconds(10).toNanos();

    private static final long NANOS_PER_MILLI = 1_000_000;

    private final Clock clock;

    /** The cluster time was at least {@code anchorTimeMs} at the monotonic time {@code anchorNanos}. */
    private long anchorTimeMs;

    private long anchorNanos;

    ClusterClock(Clock clock) {
        this.clock = clock;
        this.anchorNanos = clock.getMonotonicNanos();
    }

    /** Returns an upper bound on the time that {@link #advanceTime} would return now. */
    long getMaxTimeMs() {
        return anchorTimeMs + Math.ceilDiv(computeStepNanos(clock.getMonotonicNanos()), NANOS_PER_MILLI);
    }

    /** Continues from a time that another leadership has committed, which keeps this clock behind that leadership's. */
    void resetTime(long clusterTimeMs) {
        anchorTimeMs = clusterTimeMs;
        anchorNanos = clock.getMonotonicNanos();
    }

    /** Returns the time of the next tick. It counts from the previous decision, so commit latency is not lost. */
    long advanceTime() {
        long nowNanos = clock.getMonotonicNanos();
        long stepNanos = computeStepNanos(nowNanos);
        anchorTimeMs += stepNanos / NANOS_PER_MILLI;
        anchorNanos = nowNanos - stepNanos % NANOS_PER_MILLI;
        return anchorTimeMs;
    }

    private long computeStepNanos(long nowNanos) {
        return Math.min(nowNanos - anchorNanos, MAX_STEP_NANOS);
    }
}
