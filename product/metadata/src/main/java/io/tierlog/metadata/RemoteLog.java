package io.tierlog.metadata;

import io.tierlog.common.EpochStart;
import io.tierlog.common.LogPosition;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.format.AddedField;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The committed remote chain of one partition: {@code pages}, then {@code segments}, contiguous up to {@code endOffset}
 * except for {@code gaps}. Expired entries are removed from the front.
 *
 * @param logStartOffset the earliest visible offset; it may lie inside a segment or above {@code endOffset}
 * @param endOffset the exclusive remote end offset
 * @param epochs where the records of each epoch start; it has no epoch without records, and keeps its last entry even
 *     when every record has expired
 * @param gaps offsets that {@code partition recover} skipped, or that were superseded before their upload
 * @param detachedSegments uncommitted objects at or above {@code endOffset}, by start offset, that a restore or a
 *     recovery found; they are committed only if no replica can upload their offsets again
 * @param supersededOffset where the latest committed checkpoint of the offsets topic starts, or 0. Replicas need no earlier
 *     record, but the bucket keeps them until the checkpoint is uploaded. In another topic, the end of the records that
 *     were deleted after the snapshot that a restore used
 * @param reservedEndOffset the exclusive limit of the offsets that leaders may assign, or {@link #NO_RESERVATION}
 * @param holeEndOffset the end of the last gap below a surviving segment, whose producer state lists the lost batches, or 0
 * @param compaction null until the first compaction
 * @param hiddenRanges the records directly below {@code logStartOffset} that an undelete can make visible, in offset order
 * @param damagedRanges the offsets whose object or page the latest check found missing or corrupt; see {@link DamagedRanges}.
 *     Those from {@code endOffset} on belong to {@code detachedSegments}
 * @param undeletedEndOffset the highest {@code logStartOffset} that an undelete has lowered, or 0
 * @param lostEndOffset the end of the last gap of a recovery, or 0; read it with {@link #findLostEndOffset}
 * @param lostUploadEndOffset the end of the last such gap that may have records which had reached the bucket, or 0. No other
 *     gap has a record that was acknowledged with {@code remote.ack.enable}
 * @param savedProducers null unless the last object is deleted or hidden, and producers wrote shortly before that
 * @param deferredDeletions the objects that are deleted with their offsets, in addition to the entries of the chain
 * @param firstOffset where the partition began: 0, or the {@link RetiredName#nextOffset} of its topic's name
 */
public record RemoteLog(
        long logStartOffset,
        long endOffset,
        List<PageReference> pages,
        List<RemoteSegment> segments,
        List<EpochStart> epochs,
        List<OffsetRange> gaps,
        List<OpenUpload> openUploads,
        @AddedField List<RemoteSegment> detachedSegments,
        @AddedField long supersededOffset,
        @AddedField long reservedEndOffset,
        @AddedField List<HiddenRange> hiddenRanges,
        @AddedField @Nullable CompactionState compaction,
        @AddedField long holeEndOffset,
        @AddedField List<OffsetRange> damagedRanges,
        @AddedField long undeletedEndOffset,
        @AddedField long lostEndOffset,
        @AddedField long lostUploadEndOffset,
        @AddedField @Nullable SavedProducers savedProducers,
        @AddedField List<DeferredDeletion> deferredDeletions,
        @AddedField long firstOffset) {
    /** The reservation after a restore, whose snapshot may lack the latest one, and in metadata of 0.1.0. */
    public static final long NO_RESERVATION = 0;

    /** The smallest reservation, and the smallest gap. */
    public static final long MIN_RESERVED_OFFSET_COUNT = 1L << 24;

    public static final RemoteLog EMPTY = new RemoteLogComponents().buildRemoteLog();

    /** Returns a copy with the components that {@code change} assigns. */
    public RemoteLog withChanges(Consumer<RemoteLogComponents> change) {
        RemoteLogComponents copy = new RemoteLogComponents(this);
        change.accept(copy);
        return copy.buildRemoteLog();
    }

    /** Returns the exclusive end of the last segment, hidden or not, or 0 without one. */
    public long findLastSegmentEndOffset() {
        if (!segments.isEmpty()) {
            return segments.getLast().endOffset();
        }
        return pages.isEmpty() ? 0 : pages.getLast().endOffset();
    }

    /** Returns the chain of a new partition, whose leader may assign the offsets {@code [firstOffset, reservedEndOffset)}. */
    public static RemoteLog createEmpty(long firstOffset, long reservedEndOffset) {
        return EMPTY.withChanges(log -> {
            log.startChain(firstOffset);
            log.reservedEndOffset = reservedEndOffset;
        });
    }

    /** Returns the exclusive limit of the offsets that any leader has assigned or may assign. */
    public long computeOffsetCeiling() {
        return reservedEndOffset == NO_RESERVATION
                ? Math.addExact(endOffset, PartitionState.OFFSET_CEILING_DISTANCE)
                : reservedEndOffset;
    }

    /** Returns the earliest offset that is not removed. Records from there to {@code logStartOffset} are only hidden. */
    public long getRetainedStartOffset() {
        return hiddenRanges.isEmpty() ? logStartOffset : hiddenRanges.getFirst().startOffset();
    }

    /** Returns the offset below which no replica needs the records, because they are removed or superseded. */
    public long getObsoleteEndOffset() {
        return Math.max(getRetainedStartOffset(), supersededOffset);
    }

    /** Returns whether a local copy of {@code [rangeStartOffset, rangeEndOffset)} may be the last intact one. */
    public boolean hasDamage(long rangeStartOffset, long rangeEndOffset) {
        return damagedRanges.stream()
                .anyMatch(range -> range.startOffset() < rangeEndOffset && rangeStartOffset < range.endOffset());
    }

    public CompactionState getCompaction() {
        return compaction == null ? CompactionState.NONE : compaction;
    }

    /** Returns the gaps whose records are not superseded. */
    public List<OffsetRange> listLostRanges() {
        return gaps.stream().filter(gap -> gap.endOffset() > supersededOffset).toList();
    }

    /**
     * Returns the end of the last gap of a recovery, or 0. No checkpoint, deletion or restore lowers it. Metadata before version 3
     * has only the gaps.
     */
    public long findLostEndOffset() {
        return gaps.isEmpty() || gaps.getLast().endOffset() <= supersededOffset
                ? lostEndOffset
                : gaps.getLast().endOffset();
    }

    /** Returns the position of a log that ends where this chain ends. */
    public LogPosition getEndPosition() {
        return new LogPosition(
                epochs.isEmpty() ? LogPosition.NO_EPOCH : epochs.getLast().epoch(), endOffset);
    }

    /** Returns whether an operator has given up the object of {@code entry}, whose offsets are then a gap. */
    public boolean isDiscarded(RemoteSegment entry) {
        return skipGaps(entry.startOffset()) >= entry.endOffset();
    }

    /** Returns the last offset below {@code offset} that is not inside a gap, or -1. */
    public long findOffsetBefore(long offset) {
        long previousOffset = offset - 1;
        for (OffsetRange gap : gaps.reversed()) {
            if (gap.containsOffset(previousOffset)) {
                previousOffset = gap.startOffset() - 1;
            }
        }
        return previousOffset;
    }

    /** Returns {@link #firstOffset} for a position in an earlier topic of the same name, and otherwise {@code offset}. */
    public long skipPredecessors(long offset) {
        return offset < 0 ? offset : Math.max(offset, firstOffset);
    }

    /** Returns the first offset at or after {@code offset} that is neither inside a gap nor below {@link #firstOffset}. */
    public long skipGaps(long offset) {
        long nextOffset = skipPredecessors(offset);
        for (OffsetRange gap : gaps) {
            if (gap.containsOffset(nextOffset)) {
                nextOffset = gap.endOffset();
            }
        }
        return nextOffset;
    }
}
