package io.tierlog.simulatedio;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** A uniformly distributed delay; both bounds are inclusive. */
public record LatencyRange(long minimumNanos, long maximumNanos) {
    public LatencyRange {
        if (minimumNanos < 0 || maximumNanos < minimumNanos) {
            throw new IllegalArgumentException(
                    "Invalid latency: minimumNanos=%d, maximumNanos=%d".formatted(minimumNanos, maximumNanos));
        }
    }

    public LatencyRange(Duration minimum, Duration maximum) {
        this(minimum.toNanos(), maximum.toNanos());
    }

    long drawNanos(RandomGenerator random) {
        return random.nextLong(minimumNanos, maximumNanos + 1);
    }
}
