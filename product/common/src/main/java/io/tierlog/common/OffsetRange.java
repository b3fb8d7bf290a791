package io.tierlog.common;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The offsets {@code [startOffset, endOffset)}. */
public record OffsetRange(long startOffset, long endOffset) {
    /** Returns the number of these offsets that are in none of {@code gaps}, which do not overlap; 0 if the range is empty. */
    public long countOffsetsOutside(List<OffsetRange> gaps) {
        return Math.max(0, endOffset - startOffset)
                - gaps.stream()
                        .mapToLong(gap -> Math.max(
                                0, Math.min(endOffset, gap.endOffset) - Math.max(startOffset, gap.startOffset)))
                        .sum();
    }

    public boolean containsOffset(long offset) {
        return startOffset <= offset && offset < endOffset;
    }

    public long countOffsets() {
        return endOffset - startOffset;
    }

    public boolean overlapsRange(OffsetRange other) {
        return startOffset < other.endOffset && other.startOffset < endOffset;
    }

    /** Returns the parts of this range outside {@code ranges}, which are in offset order. */
    public List<OffsetRange> subtractRanges(List<OffsetRange> ranges) {
        List<OffsetRange> parts = new ArrayList<>();
        long offset = startOffset;
        for (OffsetRange range : ranges) {
            parts.add(new OffsetRange(offset, Math.min(range.startOffset, endOffset)));
            offset = Math.max(offset, range.endOffset);
        }
        parts.add(new OffsetRange(offset, endOffset));
        return mergeRanges(parts);
    }

    /** Returns the fewest ranges with the offsets of {@code ranges}, in offset order. */
    public static List<OffsetRange> mergeRanges(List<OffsetRange> ranges) {
        List<OffsetRange> merged = new ArrayList<>();
        for (OffsetRange range : ranges.stream()
                .filter(range -> range.countOffsets() > 0)
                .sorted(Comparator.comparingLong(OffsetRange::startOffset))
                .toList()) {
            if (merged.isEmpty() || merged.getLast().endOffset < range.startOffset) {
                merged.add(range);
            } else if (merged.getLast().endOffset < range.endOffset) {
                merged.add(new OffsetRange(merged.removeLast().startOffset, range.endOffset));
            }
        }
        return merged;
    }
}
