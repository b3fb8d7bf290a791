package io.tierlog.metadata;

import io.tierlog.common.LogPosition;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import java.util.List;
import java.util.Optional;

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
        return log.listLostRanges().stream().anyMatch(this::overlaps);
    }

    /**
     * Returns the records above every lost range that this extent overlaps, if there are any. It is for an extent whose overlaps are
     * all discarded objects, as in an unsealed stream: a recovery seals the streams before it records a gap.
     */
    public Optional<TailExtent> skipDiscardedRecords(MetadataImage image) {
        Partition partition = image.getPartition(partitionId);
        long newStartOffset = partition == null
                ? startOffset
                : partition.remoteLog().listLostRanges().stream()
                        .filter(this::overlaps)
                        .mapToLong(OffsetRange::endOffset)
                        .reduce(startOffset, Math::max);
        return newStartOffset < end.endOffset()
                ? Optional.of(new TailExtent(partitionId, newStartOffset, end))
                : Optional.empty();
    }

    /** Like {@link #isRedundant}, for an extent of an unsealed stream. */
    public boolean isRedundantBeforeSeal(MetadataImage image) {
        return skipDiscardedRecords(image)
                .filter(extent -> !extent.isRedundant(image))
                .isEmpty();
    }

    /** Merges this extent into the last of {@code extents}, which are of its partition, if it starts inside that one or at its end. */
    public boolean tryExtendLast(List<TailExtent> extents) {
        TailExtent last = extents.isEmpty() ? null : extents.getLast();
        if (last == null || startOffset < last.startOffset || startOffset > last.end.endOffset()) {
            return false;
        }
        if (end.compareTo(last.end) > 0) {
            extents.set(extents.size() - 1, new TailExtent(partitionId, last.startOffset, end));
        }
        return true;
    }

    public OffsetRange getOffsets() {
        return new OffsetRange(startOffset, end.endOffset());
    }

    private boolean overlaps(OffsetRange range) {
        return getOffsets().overlapsRange(range);
    }

    /** Returns the highest end offset of {@code extents}, and at least {@code minOffset}. */
    public static long findEndOffset(List<TailExtent> extents, long minOffset) {
        return extents.stream().mapToLong(extent -> extent.end().endOffset()).reduce(minOffset, Math::max);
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
