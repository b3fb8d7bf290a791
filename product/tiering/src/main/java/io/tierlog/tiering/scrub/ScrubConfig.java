package io.tierlog.tiering.scrub;

import java.time.Duration;

/**
 * The budget of one broker's scrubber.
 *
 * @param bytesPerSecond the limit for new objects; local segments get a quarter of it and old objects an eighth, in
 *     addition. 0 turns the scrubber off
 * @param interval the least time between the starts of two passes over a partition's objects
 */
public record ScrubConfig(long bytesPerSecond, Duration interval) {
    public static final ScrubConfig DISABLED = new ScrubConfig(0, Duration.ofDays(7));

    public ScrubConfig {
        if (bytesPerSecond < 0 || !interval.isPositive()) {
            throw new IllegalArgumentException(
                    "Invalid scrubber budget: bytesPerSecond=%d, interval=%s".formatted(bytesPerSecond, interval));
        }
    }

    /** Returns the age at which a new object is checked, which is also the delay of the first passes and of rechecks. */
    Duration getCheckDelay() {
        return limitInterval(Duration.ofMinutes(5));
    }

    /** Returns the least time between the starts of two passes over a replica's local segments. */
    Duration getLocalInterval() {
        return limitInterval(Duration.ofHours(3));
    }

    /** Returns how often an idle scrubber looks for work. */
    Duration getPollInterval() {
        return limitInterval(Duration.ofSeconds(10));
    }

    /** Returns how often it looks for damage that a read has found, which protects no other replica's copy until it is checked. */
    Duration getDamagePollInterval() {
        return limitInterval(Duration.ofSeconds(1));
    }

    private Duration limitInterval(Duration maximum) {
        return interval.compareTo(maximum) < 0 ? interval : maximum;
    }
}
