package io.tierlog.replication.protocol;

import io.tierlog.common.io.Clock;

/**
 * How long one shard lets work accumulate. At low load nothing waits. Under load, syncs, pull responses and fetch
 * responses keep a minimum interval, so that each carries many batches. Owned by the shard's event loop.
 */
public final class Pacing {
    private static final int IDLE_BATCHES_PER_TICK = 200;
    private static final int BUSY_BATCHES_PER_TICK = 1_000;
    private static final long MAX_REPLICATION_INTERVAL_NANOS = 1_000_000;
    private static final long FLUSH_NANOS_PER_STREAM = 500_000;
    private static final long MAX_FLUSH_INTERVAL_NANOS = 5_000_000;
    private static final long MAX_FETCH_INTERVAL_NANOS = 4_000_000;

    /** Near the CPU limit, fetch responses wait up to this much longer, which delays no acknowledgement. */
    private static final long SATURATED_FETCH_DELAY_NANOS = 6_000_000;

    private static final int HIGH_BATCHES_PER_TICK = 5_000;
    private static final int SATURATED_BATCHES_PER_TICK = 9_000;

    /** A shard whose fastest commit takes this long keeps the full intervals, since its packets or syncs are expensive. */
    private static final double SLOW_COMMIT_NANOS = 3_000_000;

    private static final double MIN_INTERVAL_SCALE = 0.4;
    /** An acknowledgement that waits for the bucket hardly notices longer intervals, which save wake-ups and syncs. */
    private static final double REMOTE_ACK_INTERVAL_SCALE = 2;

    /** That scale applies while less than one of this many batches has no remote acknowledgement. */
    private static final int BATCHES_PER_LOCAL_ACK = 16;

    private static final int SMOOTHING_TICK_COUNT = 4;

    private final CommitTimer commitTimer;
    private double intervalScale = 1;
    private int batchCount;
    private int localAckBatchCount;
    private volatile double saturationFraction;
    private volatile boolean recentAppends;
    private volatile double loadFraction;

    public Pacing(Clock clock) {
        commitTimer = new CommitTimer(clock);
    }

    public CommitTimer getCommitTimer() {
        return commitTimer;
    }

    /** Counts one append of a leader or a follower. */
    public void countAppend(boolean remoteAckEnabled) {
        batchCount++;
        localAckBatchCount += remoteAckEnabled ? 0 : 1;
    }

    public void onTick() {
        loadFraction = computeFraction(IDLE_BATCHES_PER_TICK, BUSY_BATCHES_PER_TICK);
        recentAppends = batchCount > 0;
        // The round trip that the busiest producer needs shrinks with the rate, and shorter intervals then still fill a
        // frame.
        double localAckScale = Math.max(
                (double) HIGH_BATCHES_PER_TICK / Math.max(batchCount, 1),
                commitTimer.takeMinimumNanos() / SLOW_COMMIT_NANOS);
        double targetScale = localAckBatchCount < batchCount / BATCHES_PER_LOCAL_ACK
                ? REMOTE_ACK_INTERVAL_SCALE
                : Math.clamp(localAckScale, MIN_INTERVAL_SCALE, 1);
        intervalScale += (targetScale - intervalScale) / SMOOTHING_TICK_COUNT;
        saturationFraction = computeFraction(HIGH_BATCHES_PER_TICK, SATURATED_BATCHES_PER_TICK);
        batchCount = 0;
        localAckBatchCount = 0;
    }

    /** Returns whether the last tick had an append. Callable from any thread. */
    public boolean hasRecentAppends() {
        return recentAppends;
    }

    /** Returns whether the last tick had at least 6,000 appends per second. Callable from any thread. */
    public boolean isBusy() {
        return loadFraction >= 0.5;
    }

    public long getReplicationIntervalNanos() {
        return (long) (loadFraction * intervalScale * MAX_REPLICATION_INTERVAL_NANOS);
    }

    /** A flush costs a packet per stream in each direction, so a shard with many followers flushes less often. */
    public long getFlushIntervalNanos(int streamCount) {
        return (long) (loadFraction
                * Math.min(
                        intervalScale * Math.max(streamCount * FLUSH_NANOS_PER_STREAM, MAX_REPLICATION_INTERVAL_NANOS),
                        (double) MAX_FLUSH_INTERVAL_NANOS));
    }

    /** Callable from any thread. */
    public long getFetchIntervalNanos() {
        return (long) (loadFraction * MAX_FETCH_INTERVAL_NANOS + saturationFraction * SATURATED_FETCH_DELAY_NANOS);
    }

    private double computeFraction(int minBatchCount, int maxBatchCount) {
        return Math.clamp((double) (batchCount - minBatchCount) / (maxBatchCount - minBatchCount), 0, 1);
    }
}
