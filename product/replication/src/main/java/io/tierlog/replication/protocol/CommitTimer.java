package io.tierlog.replication.protocol;

import io.tierlog.common.PartitionId;
import io.tierlog.common.io.Clock;
import org.jspecify.annotations.Nullable;

/** Measures the time from a leader's append to its commit, for one batch at a time. Owned by the shard's event loop. */
public final class CommitTimer {
    private final Clock clock;
    private @Nullable PartitionId sampledPartitionId;
    private long sampledEndOffset;
    private long sampleStartNanos;
    private long minimumNanos = Long.MAX_VALUE;

    CommitTimer(Clock clock) {
        this.clock = clock;
    }

    public void recordAppend(PartitionId partitionId, long endOffset) {
        if (sampledPartitionId == null) {
            sampledPartitionId = partitionId;
            sampledEndOffset = endOffset;
            sampleStartNanos = clock.getMonotonicNanos();
        }
    }

    public void recordCommit(PartitionId partitionId, long highWatermark) {
        if (highWatermark >= sampledEndOffset && partitionId.equals(sampledPartitionId)) {
            minimumNanos = Math.min(minimumNanos, clock.getMonotonicNanos() - sampleStartNanos);
            sampledPartitionId = null;
        }
    }

    /**
     * Returns the shortest time since the last call, or {@link Long#MAX_VALUE}, and abandons an unfinished sample. Unlike a
     * mean, the minimum hardly grows with the intervals that are derived from it.
     */
    long takeMinimumNanos() {
        long resultNanos = minimumNanos;
        minimumNanos = Long.MAX_VALUE;
        sampledPartitionId = null;
        return resultNanos;
    }
}
