package io.tierlog.metadata.wire;

import io.tierlog.common.StoreAccess;
import java.util.List;

/**
 * The partial failures that a broker observes while its heartbeats continue.
 *
 * @param blockedMs for how long one of its shards or connection loops has not run a queued task
 * @param unreachableBrokerIds the active brokers whose replication port does not answer it
 */
public record BrokerCondition(
        int blockedMs, List<Integer> unreachableBrokerIds, BrokerDelays delays, StoreAccess storeAccess) {
    public static final BrokerCondition HEALTHY =
            new BrokerCondition(0, List.of(), BrokerDelays.NONE, StoreAccess.UNKNOWN);

    /** With the interval of the measurement and the election, the leaderships move within two seconds. */
    public static final int BLOCKED_THRESHOLD_MS = 1_200;

    public boolean isBlocked() {
        return blockedMs >= BLOCKED_THRESHOLD_MS;
    }
}
