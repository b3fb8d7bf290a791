package io.tierlog.metadata;

import io.tierlog.common.EpochStart;
import io.tierlog.common.LogPosition;
import io.tierlog.common.OffsetRange;
import java.util.List;

/**
 * The committed remote chain of one partition: {@code pages}, then {@code segments}, contiguous up to {@code endOffset}
 * except for {@code gaps}. Expired entries are removed from the front.
 *
 * @param logStartOffset the earliest visible offset; it may lie inside a segment or above {@code endOffset}
 * @param endOffset the exclusive remote end offset
 * @param epochs where the records of each epoch start; it has no epoch without records, and keeps its last entry even
 *     when every record has expired
 * @param gaps offsets that {@code partition recover} skipped
 */
public record RemoteLog(
        long logStartOffset,
        long endOffset,
        List<PageReference> pages,
        List<RemoteSegment> segments,
        List<EpochStart> epochs,
        List<OffsetRange> gaps,
        List<OpenUpload> openUploads) {
    public static final RemoteLog EMPTY = new RemoteLog(0, 0, List.of(), List.of(), List.of(), List.of(), List.of());

    /** Returns the position of a log that ends where this chain ends. */
    public LogPosition getEndPosition() {
        return new LogPosition(
                epochs.isEmpty() ? LogPosition.NO_EPOCH : epochs.getLast().epoch(), endOffset);
    }

    /** Returns the first offset at or after {@code offset} that is not inside a gap. */
    public long skipGaps(long offset) {
        long nextOffset = offset;
        for (OffsetRange gap : gaps) {
            if (gap.containsOffset(nextOffset)) {
                nextOffset = gap.endOffset();
            }
        }
        return nextOffset;
    }
}
