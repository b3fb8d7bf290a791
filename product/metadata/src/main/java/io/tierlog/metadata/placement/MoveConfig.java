package io.tierlog.metadata.placement;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of the replica moves that the controller starts by itself.
 *
 * @param rebalanceEnabled {@code auto.rebalance.enable}
 * @param replaceDelay {@code replica.replace.delay.ms}, or null if no replica is replaced
 * @param settleTime for how long no broker may have changed, and no operator may have moved a replica, before a rebalance. The other
 *     intervals are multiples of it
 */
public record MoveConfig(boolean rebalanceEnabled, @Nullable Duration replaceDelay, Duration settleTime) {
    /** Covers the starts of several new brokers, and the window of the partitions' rates. */
    public static final Duration DEFAULT_SETTLE_TIME = Duration.ofSeconds(30);
}
