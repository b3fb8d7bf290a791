package io.tierlog.replication.leader;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which followers of one shard's partitions are stalled, and when they may rejoin. A follower is stalled if other replicas have
 * been ahead of it for much longer than is usual on this shard. It performs no I/O and reads no clock: lags are counted in the checks of
 * {@link StallMonitor}. Owned by the shard's event loop. See {@code journal/stalled-followers.md}.
 */
final class FollowerStalls {
    /** A follower is stalled when its lag reaches a limit, which adapts between these two values. */
    private static final int MIN_LIMIT_CHECKS = 3;

    /** About the limit of {@link FollowerProgress#isLagging}. */
    private static final int MAX_LIMIT_CHECKS = 125;

    /** With these factors, the limit settles at twice the lag that occurs in one of 20 ticks. */
    private static final double LIMIT_INCREASE = 1.2;

    private static final double LIMIT_DECREASE = 0.99;

    /** A stall that ends within this multiple of the limit was hardly worth a removal, and doubles the limit. */
    private static final int SHORT_STALL_RATIO = 4;

    /** A follower's own lags raise its limit to at most this multiple of the limit that the other followers alone would have. */
    private static final int OUTLIER_RATIO = 2;

    /** A follower that is behind in one partition only is kept out of the others for no longer than this. */
    private static final int MAX_STALL_CHECKS = 125;

    /** The delay before a follower rejoins doubles with each stall, and halves in 7 s. */
    private static final int MAX_REJOIN_DELAY_TICKS = 32;

    private static final double REJOIN_DELAY_DECREASE = 0.99;

    /** Bounds the metadata load. All shards of the cluster have equal shares of it. */
    private static final double CLUSTER_REMOVALS_PER_TICK = 100;

    private static final int BUDGET_CAPACITY_TICKS = 1_200;

    private static final class BrokerState {
        /** The progress in the partition that has revealed the stall, or null after the stall. */
        @Nullable
        FollowerProgress stalledProgress;

        long awaitedOffset;
        int stallChecks;
        double rejoinDelayTicks;
        int remainingDelayTicks;
        int maxLagInTick;

        /** Adapts like the shard's limit, but without the lags of this broker. */
        double peerLimitChecks;

        BrokerState(double peerLimitChecks) {
            this.peerLimitChecks = peerLimitChecks;
        }
    }

    private final Map<Integer, BrokerState> statesByBrokerId = new TreeMap<>();
    private double limitChecks;
    private double removalBudget;
    private long stallCount;
    private boolean measuredInTick;

    FollowerStalls(long initialLimitChecks) {
        limitChecks = initialLimitChecks;
    }

    /** Records that {@code follower} has lacked {@code awaitedOffset} for {@code lagChecks}, although other replicas had it. */
    void recordLag(FollowerProgress follower, long awaitedOffset, int lagChecks) {
        measuredInTick = true;
        if (lagChecks == 0) {
            return;
        }
        BrokerState state = statesByBrokerId.computeIfAbsent(follower.getBrokerId(), _ -> new BrokerState(limitChecks));
        if (state.stalledProgress != null) {
            return;
        }
        state.maxLagInTick = Math.max(state.maxLagInTick, lagChecks);
        // A stall may overdraw the budget, since producers wait for as long as the follower is in any ISR of theirs.
        if (lagChecks >= Math.round(Math.min(limitChecks, OUTLIER_RATIO * state.peerLimitChecks))
                && removalBudget > 0) {
            state.stalledProgress = follower;
            state.awaitedOffset = awaitedOffset;
            state.stallChecks = lagChecks;
            state.rejoinDelayTicks = Math.clamp(2 * state.rejoinDelayTicks, 1, MAX_REJOIN_DELAY_TICKS);
            state.remainingDelayTicks = (int) state.rejoinDelayTicks;
            stallCount++;
        }
    }

    /** Charges the removal of a stalled follower from one ISR to the budget. */
    void countRemoval() {
        removalBudget--;
    }

    long getStallCount() {
        return stallCount;
    }

    /** Ends one check, and returns whether a follower is still stalled. */
    boolean updateStalls() {
        boolean hasStall = false;
        for (BrokerState state : statesByBrokerId.values()) {
            FollowerProgress progress = state.stalledProgress;
            if (progress == null) {
                continue;
            }
            if (progress.getSyncedOffset() >= state.awaitedOffset) {
                state.stalledProgress = null;
                if (state.stallChecks < SHORT_STALL_RATIO * limitChecks) {
                    limitChecks = scaleLimit(limitChecks, 2);
                }
            } else if (progress.getLink() == null || state.stallChecks++ > MAX_STALL_CHECKS) {
                state.stalledProgress = null;
            } else {
                hasStall = true;
            }
        }
        return hasStall;
    }

    boolean isStalled(int brokerId) {
        BrokerState state = statesByBrokerId.get(brokerId);
        return state != null && state.stalledProgress != null;
    }

    /** Returns whether {@code brokerId} should join only an ISR that needs it. */
    boolean defersAdmission(int brokerId) {
        BrokerState state = statesByBrokerId.get(brokerId);
        return state != null && state.remainingDelayTicks > 0;
    }

    void onTick(int clusterShardCount) {
        if (measuredInTick) {
            adaptLimits();
        }
        measuredInTick = false;
        double removalsPerTick = CLUSTER_REMOVALS_PER_TICK / clusterShardCount;
        removalBudget = Math.min(removalBudget + removalsPerTick, BUDGET_CAPACITY_TICKS * removalsPerTick);
        for (BrokerState state : statesByBrokerId.values()) {
            if (state.stalledProgress == null) {
                state.remainingDelayTicks = Math.max(state.remainingDelayTicks - 1, 0);
                state.rejoinDelayTicks *= REJOIN_DELAY_DECREASE;
            }
        }
    }

    private void adaptLimits() {
        int longestLag = 0;
        int secondLongestLag = 0;
        for (BrokerState state : statesByBrokerId.values()) {
            secondLongestLag = Math.max(secondLongestLag, Math.min(longestLag, state.maxLagInTick));
            longestLag = Math.max(longestLag, state.maxLagInTick);
        }
        limitChecks = adaptLimit(limitChecks, longestLag);
        for (BrokerState state : statesByBrokerId.values()) {
            state.peerLimitChecks =
                    adaptLimit(state.peerLimitChecks, state.maxLagInTick == longestLag ? secondLongestLag : longestLag);
            state.maxLagInTick = 0;
        }
    }

    private static double adaptLimit(double checks, int lagChecks) {
        return scaleLimit(checks, 2 * lagChecks >= checks ? LIMIT_INCREASE : LIMIT_DECREASE);
    }

    private static double scaleLimit(double checks, double factor) {
        return Math.clamp(checks * factor, MIN_LIMIT_CHECKS, MAX_LIMIT_CHECKS);
    }
}
