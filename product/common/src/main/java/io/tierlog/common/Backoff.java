package io.tierlog.common;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** Exponentially growing retry delays with jitter. Not thread-safe. */
public final class Backoff {
    private final long initialNanos;
    private final long maximumNanos;
    private final RandomGenerator random;
    private long ceilingNanos;

    public Backoff(Duration initialDelay, Duration maximumDelay, RandomGenerator random) {
        if (!initialDelay.isPositive() || maximumDelay.compareTo(initialDelay) < 0) {
            throw new IllegalArgumentException(
                    "Backoff requires 0 < initialDelay <= maximumDelay: initialDelay=%s, maximumDelay=%s"
                            .formatted(initialDelay, maximumDelay));
        }
        this.initialNanos = initialDelay.toNanos();
        this.maximumNanos = maximumDelay.toNanos();
        this.random = random;
        this.ceilingNanos = initialNanos;
    }

    /** Returns the backoff for retries of an object store call on which other work waits. */
    public static Backoff createForStoreCalls(RandomGenerator random) {
        return new Backoff(Duration.ofMillis(20), Duration.ofSeconds(2), random);
    }

    /** Returns a delay between half the current ceiling and the ceiling, then doubles the ceiling up to the maximum. */
    public Duration computeNextDelay() {
        long delayNanos = ceilingNanos - random.nextLong(ceilingNanos / 2 + 1);
        ceilingNanos = ceilingNanos > maximumNanos / 2 ? maximumNanos : ceilingNanos * 2;
        return Duration.ofNanos(delayNanos);
    }

    /** Restores the initial delay, after a success. */
    public void reset() {
        ceilingNanos = initialNanos;
    }
}
