package io.tierlog.metadata;

import java.util.List;

/**
 * Forbids the removal of a topic's records from a position on.
 *
 * @param name unique in the cluster
 * @param position the position as the operator gave it, for display
 * @param startOffsets the first held offset of each partition, by index
 * @param defaultStartOffset the first held offset of the partitions that {@code startOffsets} lacks, including future ones
 */
public record Hold(String name, String position, List<Long> startOffsets, long defaultStartOffset) {
    public long getStartOffset(int partitionIndex) {
        return partitionIndex < startOffsets.size() ? startOffsets.get(partitionIndex) : defaultStartOffset;
    }
}
