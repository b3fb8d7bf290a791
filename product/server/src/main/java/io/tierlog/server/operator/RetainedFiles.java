package io.tierlog.server.operator;

import io.tierlog.common.EpochStart;
import io.tierlog.common.OffsetRange;
import java.util.List;

/**
 * The segments of one partition that one broker removed from its log and retained, with what tells the records that the
 * partition serves from those that it does not.
 *
 * @param names ordered by start offset and epoch; equal names on two brokers are copies of one segment
 * @param gaps the offsets that a recovery has skipped, or whose objects are damaged
 */
public record RetainedFiles(List<String> names, List<OffsetRange> gaps, List<EpochStart> epochs, long remoteEndOffset) {
    /** A part of a file; {@code content} is empty at its end. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Chunk(byte[] content) {}

    /** Returns whether the remote history has the record that {@code epoch} wrote at {@code offset}. */
    public boolean isInHistory(long offset, int epoch) {
        return offset < remoteEndOffset
                && gaps.stream().noneMatch(gap -> gap.containsOffset(offset))
                && epochs.reversed().stream()
                        .filter(entry -> entry.startOffset() <= offset)
                        .limit(1)
                        .anyMatch(entry -> entry.epoch() == epoch);
    }
}
