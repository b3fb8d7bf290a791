package io.tierlog.metadata;

import io.tierlog.common.OffsetRange;
import java.util.ArrayList;
import java.util.List;

/** Changes of {@link RemoteLog#damagedRanges}, which are in offset order and neither overlap nor touch. */
public final class DamagedRanges {
    static final int MAX_RANGE_COUNT = 32;

    private DamagedRanges() {}

    /**
     * Returns {@code ranges} with {@code offsets} added or removed. Above {@link #MAX_RANGE_COUNT}, the last ranges are joined
     * with the intact offsets between them, so no damage is dropped.
     */
    public static List<OffsetRange> updateRanges(List<OffsetRange> ranges, OffsetRange offsets, boolean isDamaged) {
        List<OffsetRange> result = new ArrayList<>();
        ranges.forEach(
                range -> appendRange(result, range.startOffset(), Math.min(range.endOffset(), offsets.startOffset())));
        if (isDamaged) {
            appendRange(result, offsets.startOffset(), offsets.endOffset());
        }
        ranges.forEach(
                range -> appendRange(result, Math.max(range.startOffset(), offsets.endOffset()), range.endOffset()));
        return List.copyOf(result);
    }

    private static void appendRange(List<OffsetRange> ranges, long startOffset, long endOffset) {
        if (startOffset < endOffset) {
            boolean extendsLast = ranges.size() == MAX_RANGE_COUNT
                    || (!ranges.isEmpty() && ranges.getLast().endOffset() == startOffset);
            ranges.add(new OffsetRange(extendsLast ? ranges.removeLast().startOffset() : startOffset, endOffset));
        }
    }
}
