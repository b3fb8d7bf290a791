package io.tierlog.storage.producer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** The cluster times of a partition's idempotent batches, as a few offset ranges instead of one value per batch. */
final class AppendTimes {
    /** The batches from the previous range's end to the exclusive {@code endOffset} were appended at or before {@code timeMs}. */
    record Range(long endOffset, long timeMs) {}

    private final ArrayDeque<Range> closedRanges = new ArrayDeque<>(0);
    private long openEndOffset;
    private long openTimeMs = ProducerTable.UNKNOWN_TIME;
    private long openDeadlineMs = Long.MIN_VALUE;

    /** Records the time of all batches below {@code endOffset} that have none. A range spans at most {@code precisionMs}. */
    void recordTime(long endOffset, long timeMs, long precisionMs) {
        if (timeMs == ProducerTable.UNKNOWN_TIME || endOffset <= openEndOffset) {
            return;
        }
        if (timeMs >= openDeadlineMs) {
            closeRange();
            openDeadlineMs = timeMs + precisionMs;
        }
        openEndOffset = endOffset;
        openTimeMs = Math.max(openTimeMs, timeMs);
    }

    /** Returns the offset below which all batches were appended at or before {@code timeMs}, or -1. */
    long findEndOffset(long timeMs) {
        long endOffset = BatchEntries.PLACEHOLDER_OFFSET;
        for (Range range : closedRanges) {
            if (range.timeMs() > timeMs) {
                return endOffset;
            }
            endOffset = range.endOffset();
        }
        return openTimeMs != ProducerTable.UNKNOWN_TIME && openTimeMs <= timeMs ? openEndOffset : endOffset;
    }

    /** Returns the ranges that overlap the offsets from {@code startOffset} to the exclusive {@code endOffset}, cut there. */
    List<Range> listRanges(long startOffset, long endOffset) {
        List<Range> all = new ArrayList<>(closedRanges);
        if (openTimeMs != ProducerTable.UNKNOWN_TIME) {
            all.add(new Range(openEndOffset, openTimeMs));
        }
        List<Range> ranges = new ArrayList<>();
        for (Range range : all) {
            if (range.endOffset() >= endOffset) {
                ranges.add(new Range(endOffset, range.timeMs()));
                break;
            } else if (range.endOffset() > startOffset) {
                ranges.add(range);
            }
        }
        return ranges;
    }

    static AppendTimes fromRanges(List<Range> ranges) {
        AppendTimes times = new AppendTimes();
        ranges.forEach(range -> times.recordTime(range.endOffset(), range.timeMs(), 0));
        return times;
    }

    private void closeRange() {
        if (openTimeMs != ProducerTable.UNKNOWN_TIME) {
            closedRanges.add(new Range(openEndOffset, openTimeMs));
        }
    }
}
