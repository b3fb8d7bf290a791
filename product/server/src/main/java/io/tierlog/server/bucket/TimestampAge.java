package io.tierlog.server.bucket;

import io.tierlog.common.io.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The age of the latest timestamp from another machine's clock. The wall clocks are compared only when it arrives, and the monotonic
 * clock counts from then on, so a timestamp in the future still ages. Thread-safe.
 */
final class TimestampAge {
    private final Clock clock;
    private @Nullable Instant timestamp;
    private long originNanos;

    TimestampAge(Clock clock) {
        this.clock = clock;
    }

    /** Ignores null. An earlier timestamp is accepted, since a wrong clock may have been corrected. */
    synchronized void setTimestamp(@Nullable Instant newTimestamp) {
        if (newTimestamp != null && !newTimestamp.equals(timestamp)) {
            timestamp = newTimestamp;
            originNanos = clock.getMonotonicNanos()
                    - Duration.ofMillis(Math.max(0, clock.getWallClockMillis() - newTimestamp.toEpochMilli()))
                            .toNanos();
        }
    }

    synchronized Optional<Duration> findAge() {
        return timestamp == null
                ? Optional.empty()
                : Optional.of(Duration.ofNanos(clock.getMonotonicNanos() - originNanos));
    }

    /** Returns infinity before the first timestamp. */
    double getSeconds() {
        return findAge().map(age -> age.toMillis() / 1e3).orElse(Double.POSITIVE_INFINITY);
    }
}
