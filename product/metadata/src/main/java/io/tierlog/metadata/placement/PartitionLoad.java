package io.tierlog.metadata.placement;

import io.tierlog.common.PartitionId;
import java.util.List;

/**
 * The assignment of one partition, with the preferred leader first, and its ingest rate.
 *
 * @param movable if false, the partition counts toward the load of its brokers, but no plan changes it
 */
public record PartitionLoad(PartitionId partitionId, List<Integer> replicas, double bytesPerSecond, boolean movable) {
    public PartitionLoad(PartitionId partitionId, List<Integer> replicas, double bytesPerSecond) {
        this(partitionId, replicas, bytesPerSecond, true);
    }
}
