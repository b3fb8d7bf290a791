package io.tierlog.metadata;

import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;

/** Contiguous committed records of one partition in tail objects; {@code end} has the epoch of the last record. */
public record TailExtent(PartitionId partitionId, long startOffset, LogPosition end) {
    /** Returns whether no recovery needs the records: their topic is removed, or the remote chain has passed them without a loss. */
    public boolean isRedundant(MetadataImage image) {
        Partition partition = image.getPartition(partitionId);
        if (partition == null) {
            return true;
        }
        RemoteLog log = partition.remoteLog();
        return end.endOffset() <= log.endOffset()
                && log.listLostRanges().stream()
                        .noneMatch(gap -> gap.startOffset() < end.endOffset() && startOffset < gap.endOffset());
    }
}
