package io.tierlog.server.diagnosis;

import org.jspecify.annotations.Nullable;

/**
 * One cause of slow or blocked writes, as one broker observes it.
 *
 * @param followerId set only for {@link Cause#FOLLOWER}
 * @param severe whether writes fail, or 1% of them take over a second. The cluster is then not healthy
 */
public record Slowdown(Cause cause, @Nullable Integer followerId, boolean severe, String description, String action) {
    /** The values of the metric's label {@code cause}. */
    public enum Cause {
        CONDITIONAL_PUT,
        BLOCKED_UPLOADS,
        CPU,
        STEAL,
        DISK,
        STORE,
        STORE_BANDWIDTH,
        PUT_WAIT,
        FOLLOWER,
        APPEND,
        PRODUCER_WINDOW
    }
}
