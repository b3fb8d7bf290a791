package io.tierlog.tiering.tail;

import io.tierlog.common.io.Clock;
import io.tierlog.storage.LocalLog;
import io.tierlog.tiering.pressure.BacklogAge;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * When one replica, in any role, learned of the commits that the metadata does not show to be in the bucket. Owned by the shard's
 * event loop.
 */
public final class CommitAge {
    private static final long LOOKUP_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

    private final Clock clock;
    private final ShardTail shard;
    private final LocalLog log;
    private final BacklogAge age = new BacklogAge();
    private long storedEndOffset;
    private long nextLookupNanos;

    public CommitAge(Clock clock, ShardTail shard, LocalLog log) {
        this.clock = clock;
        this.shard = shard;
        this.log = log;
        this.nextLookupNanos = clock.getMonotonicNanos();
    }

    /** Reports a higher high watermark. It is on the hot path. */
    public void recordCommit() {
        long nowNanos = clock.getMonotonicNanos();
        if (nowNanos - nextLookupNanos >= 0) {
            nextLookupNanos = nowNanos + LOOKUP_INTERVAL_NANOS;
            storedEndOffset = shard.findStoredEndOffset(log.getPartitionId());
        }
        age.recordBacklog(storedEndOffset, log.getHighWatermark(), nowNanos);
    }

    /** Returns the age of the oldest such commit, or 0. Only the metadata has the age of those from before this replica's start. */
    long computeAgeNanos() {
        long nowNanos = clock.getMonotonicNanos();
        age.recordBacklog(shard.findStoredEndOffset(log.getPartitionId()), log.getHighWatermark(), nowNanos);
        return Math.max(
                age.computeAgeNanos(nowNanos),
                TimeUnit.MILLISECONDS.toNanos(shard.computeBacklogAgeMs(log.getPartitionId())));
    }
}
