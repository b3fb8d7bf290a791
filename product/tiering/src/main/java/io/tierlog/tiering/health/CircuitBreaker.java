package io.tierlog.tiering.health;

import io.tierlog.common.io.Clock;
import io.tierlog.objectstore.ObjectStoreException;
import java.time.Duration;
import java.util.LinkedHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Limits one broker's calls to a few probes per second while all of them fail, because a failed HTTP request costs
 * milliseconds of the live path's CPU time. The first success ends the limit. Thread-safe.
 */
final class CircuitBreaker {
    private static final int MIN_FAILURE_COUNT = 16;
    private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int MAX_FAILED_KEY_COUNT = 4096;

    /** Permits one call per interval, whether or not the previous one has ended: it may hang until its timeout. */
    private final class ProbeTimer {
        private long nextProbeNanos = clock.getMonotonicNanos();

        boolean tryStartProbe() {
            long nowNanos = clock.getMonotonicNanos();
            if (nowNanos - nextProbeNanos < 0) {
                return false;
            }
            nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
            return true;
        }
    }

    private final Clock clock;

    /** Keys that have not failed have their own probes, so that a fault of some objects does not block the others. */
    private final ProbeTimer newKeyTimer;

    private final ProbeTimer anyKeyTimer;
    private final LinkedHashSet<String> failedKeys = new LinkedHashSet<>();
    private int consecutiveFailureCount;
    private @Nullable ObjectStoreException rejection;

    CircuitBreaker(Clock clock) {
        this.clock = clock;
        this.newKeyTimer = new ProbeTimer();
        this.anyKeyTimer = new ProbeTimer();
    }

    /** Returns null if a call for {@code key} may be sent now, and otherwise the exception with which it fails. */
    synchronized @Nullable ObjectStoreException admitCall(String key) {
        if (rejection == null || (!failedKeys.contains(key) && newKeyTimer.tryStartProbe())) {
            return null;
        }
        return anyKeyTimer.tryStartProbe() ? null : rejection;
    }

    synchronized boolean isOpen() {
        return rejection != null;
    }

    synchronized void recordSuccess() {
        if (consecutiveFailureCount > 0) {
            consecutiveFailureCount = 0;
            failedKeys.clear();
            rejection = null;
        }
    }

    synchronized void recordFailure(String key, Throwable error) {
        failedKeys.addLast(key);
        if (failedKeys.size() > MAX_FAILED_KEY_COUNT) {
            failedKeys.removeFirst();
        }
        consecutiveFailureCount = Math.min(consecutiveFailureCount + 1, MIN_FAILURE_COUNT);
        if (consecutiveFailureCount == MIN_FAILURE_COUNT) {
            rejection = new ObjectStoreException(
                    ObjectStoreException.Reason.NOT_SENT,
                    "The store call was not sent, because the last %d failed: %s"
                            .formatted(MIN_FAILURE_COUNT, error.getMessage()),
                    error);
        }
    }
}
