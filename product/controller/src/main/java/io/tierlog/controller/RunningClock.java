package io.tierlog.controller;

import io.tierlog.common.io.Clock;
import java.time.Duration;

/**
 * Monotonic time without the periods in which this controller was paused or not scheduled, so that they do not count toward
 * broker timeouts. Owned by the controller's loop, which calls {@link #recordTick} every {@link #TICK_INTERVAL}.
 */
final class RunningClock {
    static final Duration TICK_INTERVAL = Duration.ofMillis(50);

    private static final long MAX_STEP_NANOS = 2 * TICK_INTERVAL.toNanos();

    /** A broker closes a connection only after a longer silence of its controller than this. */
    private static final long STALL_NANOS = Duration.ofSeconds(1).toNanos();

    private final Clock clock;
    private long lastTickNanos;
    private long runningNanos;
    private long lastStallRunningNanos = -STALL_NANOS;

    RunningClock(Clock clock) {
        this.clock = clock;
        this.lastTickNanos = clock.getMonotonicNanos();
    }

    void recordTick() {
        runningNanos = getRunningNanos();
        long nowNanos = clock.getMonotonicNanos();
        if (nowNanos - lastTickNanos > STALL_NANOS) {
            lastStallRunningNanos = runningNanos;
        }
        lastTickNanos = nowNanos;
    }

    long getRunningNanos() {
        return runningNanos + Math.min(clock.getMonotonicNanos() - lastTickNanos, MAX_STEP_NANOS);
    }

    /** Returns whether a broker may just have closed its connection because this controller was silent. */
    boolean hasStalledRecently() {
        return clock.getMonotonicNanos() - lastTickNanos > STALL_NANOS
                || runningNanos - lastStallRunningNanos < STALL_NANOS;
    }
}
