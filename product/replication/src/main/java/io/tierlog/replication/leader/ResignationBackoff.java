package io.tierlog.replication.leader;

/**
 * How long the leaders of one shard must be unable to commit before they resign. The time doubles while resignations
 * recur, so that a fault that persists under a new leader causes few elections. Owned by the shard's event loop.
 */
final class ResignationBackoff {
    private static final int INITIAL_TICKS = 10;
    private static final int MAX_TICKS = 80;
    /** Resignations within this time of the first one have the same cause, and count once. */
    private static final int BURST_TICKS = 5;

    private static final int RESET_TICKS = 600;

    private int requiredTicks = INITIAL_TICKS;
    private int ticksSinceBurst = RESET_TICKS;

    void onTick() {
        if (ticksSinceBurst == RESET_TICKS) {
            requiredTicks = INITIAL_TICKS;
        } else if (++ticksSinceBurst == BURST_TICKS) {
            requiredTicks = Math.min(2 * requiredTicks, MAX_TICKS);
        }
    }

    /** Returns whether a leader that has not committed for {@code stalledTicks} may resign, and if so counts it. */
    boolean tryResign(int stalledTicks) {
        if (stalledTicks < requiredTicks) {
            return false;
        }
        if (ticksSinceBurst >= BURST_TICKS) {
            ticksSinceBurst = 0;
        }
        return true;
    }
}
