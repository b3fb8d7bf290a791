package io.tierlog.broker;

import io.tierlog.common.PartitionId;
import java.util.List;

/**
 * The state of one local replica.
 *
 * @param backlogBytes the bytes that are not yet uploaded
 * @param backlogAgeMs how long the oldest closed segment has been waiting for its upload
 */
public record ReplicaStatus(
        PartitionId partitionId,
        boolean leader,
        long localStartOffset,
        long highWatermark,
        long endOffset,
        long sizeBytes,
        long backlogBytes,
        long backlogAgeMs,
        int damagedSegmentCount,
        long producedBytes,
        long fetchedBytes) {
    /** Returns the highest {@link #backlogAgeMs}, or 0. */
    public static long computeUploadLagMs(List<ReplicaStatus> replicas) {
        return replicas.stream().mapToLong(ReplicaStatus::backlogAgeMs).max().orElse(0);
    }
}
