package io.tierlog.metadata.placement;

import org.jspecify.annotations.Nullable;

/** One broker in the input of {@link PlacementPlanner}. */
public record BrokerNode(int brokerId, @Nullable String rack, int shardCount, Availability availability) {
    /** What the planner may do with a broker. */
    public enum Availability {
        /** Gives and takes replicas. */
        AVAILABLE,
        /** Not running: it keeps its replicas and takes none. */
        UNAVAILABLE,
        /** Takes no replica, and a rebalance moves all of its replicas. */
        DRAINED
    }
}
