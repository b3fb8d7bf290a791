package io.tierlog.common;

import java.util.List;

/** One entry of a leader epoch history: the records of {@code epoch} begin at {@code startOffset}. */
public record EpochStart(int epoch, long startOffset) {
    public static final long NO_DIVERGENCE = Long.MAX_VALUE;

    /** Returns whether {@code epochs}, whose last has no end, gives the offset before {@code end} to another epoch than that of {@code end}. */
    public static boolean contradictsRecord(List<EpochStart> epochs, LogPosition end) {
        return findOtherEpoch(epochs, end.epoch(), end.endOffset() - 1, end.endOffset()) != NO_DIVERGENCE;
    }

    /** Returns the first offset of the range that {@code epochs} gives to another epoch, or {@link #NO_DIVERGENCE}. */
    public static long findOtherEpoch(List<EpochStart> epochs, int epoch, long startOffset, long endOffset) {
        for (int index = 0; index < epochs.size(); index++) {
            long offset = Math.max(startOffset, epochs.get(index).startOffset());
            long epochEndOffset =
                    index + 1 < epochs.size() ? epochs.get(index + 1).startOffset() : Long.MAX_VALUE;
            if (epochs.get(index).epoch() != epoch && offset < Math.min(endOffset, epochEndOffset)) {
                return offset;
            }
        }
        return NO_DIVERGENCE;
    }
}
