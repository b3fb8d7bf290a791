package io.tierlog.tiering.tail;

import io.tierlog.common.io.Clock;
import io.tierlog.storage.LocalLog;
import io.tierlog.tiering.pressure.BacklogAge;
import java.util.concurrent.TimeUnit;

/**
 * When one replica, in any role, learned of the commits that it does not know to be in the bucket. Owned by the shard's
 * event loop.
 */
public final class CommitAge {
    private final Clock clock;
    private final ShardTail shard;
    private final LocalLog log;
    private final BacklogAge age = new BacklogAge();

    public CommitAge(Clock clock, ShardTail shard, LocalLog log) {
        this.clock = clock;
        this.shard = shard;
        this.log = log;
    }

    /** Reports a higher high watermark. It is on the hot path. */
    public void recordCommit() {
        age.recordBacklog(log.getStoredEndOffset(), log.getHighWatermark(), clock.getMonotonicNanos());
    }

    /** Returns the age of the oldest commit from {@code storedEndOffset} on, or 0. Only the metadata has the age of those from before this replica's start. */
    long computeAgeNanos(long storedEndOffset) {
        long nowNanos = clock.getMonotonicNanos();
        age.recordBacklog(storedEndOffset, log.getHighWatermark(), nowNanos);
        return Math.max(
                age.computeAgeNanos(nowNanos),
                TimeUnit.MILLISECONDS.toNanos(shard.computeBacklogAgeMs(log.getPartitionId(), storedEndOffset)));
    }
}
