package io.tierlog.metadata;

import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import java.util.List;

/** Contiguous committed records of one partition in tail objects; {@code end} has the epoch of the last record. */
public record TailExtent(PartitionId partitionId, long startOffset, LogPosition end) {
    /** Returns whether no recovery needs the records: their topic is removed, or the remote chain has passed them without a loss. */
    public boolean isRedundant(MetadataImage image) {
        Partition partition = image.getPartition(partitionId);
        if (partition == null) {
            return true;
        }
        RemoteLog log = partition.remoteLog();
        return end.endOffset() <= log.endOffset() && !overlapsLostRange(log);
    }

    public boolean overlapsLostRange(RemoteLog log) {
        return log.listLostRanges().stream()
                .anyMatch(gap -> gap.startOffset() < end.endOffset() && startOffset < gap.endOffset());
    }

    /** Returns the exclusive offset up to which {@code extents}, in the order of their start offsets, have no hole from {@code startOffset} on. */
    public static long findContiguousEndOffset(List<TailExtent> extents, long startOffset) {
        long endOffset = startOffset;
        for (TailExtent extent : extents) {
            if (extent.startOffset() <= endOffset) {
                endOffset = Math.max(endOffset, extent.end().endOffset());
            }
        }
        return endOffset;
    }
}
