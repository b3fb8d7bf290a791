package io.tierlog.tiering.resource;

import io.tierlog.common.io.Clock;
import java.time.Duration;

/**
 * Limits one broker's upload calls to a few probes per second while all of them fail. Otherwise every upload in flight
 * would retry by itself, and the failing calls would take CPU time from the live path. Thread-safe.
 */
public final class OutageGate {
    /** The time between probes, after which a caller that was not admitted asks again. */
    public static final Duration PROBE_INTERVAL = Duration.ofMillis(250);

    /** A store that throttles half of the calls rarely fails this many in sequence. */
    private static final int OUTAGE_FAILURE_COUNT = 16;

    private final Clock clock;
    private long failureCount;
    private long nextProbeNanos;

    public OutageGate(Clock clock) {
        this.clock = clock;
        this.nextProbeNanos = clock.getMonotonicNanos();
    }

    /** Returns whether a call may start now. */
    public synchronized boolean admitCall() {
        long nowNanos = clock.getMonotonicNanos();
        if (failureCount >= OUTAGE_FAILURE_COUNT && nowNanos - nextProbeNanos < 0) {
            return false;
        }
        nextProbeNanos = nowNanos + PROBE_INTERVAL.toNanos();
        return true;
    }

    /** One success ends the outage. */
    public synchronized void recordOutcome(boolean isSuccess) {
        failureCount = isSuccess ? 0 : failureCount + 1;
    }
}
