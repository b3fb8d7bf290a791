package io.tierlog.replication.protocol;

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

    private int batchCount;
    private volatile boolean recentAppends;
    private volatile double loadFraction;

    /** Counts one append of a leader or a follower. */
    public void countAppend() {
        batchCount++;
    }

    public void onTick() {
        loadFraction = Math.clamp(
                (double) (batchCount - IDLE_BATCHES_PER_TICK) / (BUSY_BATCHES_PER_TICK - IDLE_BATCHES_PER_TICK), 0, 1);
        recentAppends = batchCount > 0;
        batchCount = 0;
    }

    /** Returns whether the last tick had an append. Callable from any thread. */
    public boolean hasRecentAppends() {
        return recentAppends;
    }

    public long getReplicationIntervalNanos() {
        return (long) (loadFraction * MAX_REPLICATION_INTERVAL_NANOS);
    }

    /** A flush costs a packet per stream in each direction, so a shard with many followers flushes less often. */
    public long getFlushIntervalNanos(int streamCount) {
        return (long) (loadFraction
                * Math.clamp(
                        streamCount * FLUSH_NANOS_PER_STREAM,
                        MAX_REPLICATION_INTERVAL_NANOS,
                        MAX_FLUSH_INTERVAL_NANOS));
    }

    /** Callable from any thread. */
    public long getFetchIntervalNanos() {
        return (long) (loadFraction * MAX_FETCH_INTERVAL_NANOS);
    }
}
