package io.tierlog.replication.protocol;

import io.tierlog.common.EpochStart;
import io.tierlog.common.LogPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decisions that compare the epoch markers of two logs. */
public final class EpochHistory {
    /** The result of comparing a subscribing follower's log with the leader's. */
    public sealed interface Comparison {
        /** The follower's log is a prefix of the leader's, and it continues from its end. */
        record Continue() implements Comparison {}

        /** The logs diverge at or before {@code epochEnd}, the leader's end of one of its epochs. */
        record Truncate(LogPosition epochEnd) implements Comparison {}

        /** All that the logs share is in the remote tier, so the follower starts again at the reset offset. */
        record Reset() implements Comparison {}
    }

    private EpochHistory() {}

    /** Returns the end of the highest epoch up to {@code epoch}, or null if there is none. */
    public static @Nullable LogPosition findEpochEnd(List<EpochStart> epochMarkers, long logEndOffset, int epoch) {
        long endOffset = logEndOffset;
        for (EpochStart epochMarker : epochMarkers.reversed()) {
            if (epochMarker.epoch() <= epoch) {
                return new LogPosition(epochMarker.epoch(), endOffset);
            }
            endOffset = epochMarker.startOffset();
        }
        return null;
    }

    /** Returns the first epoch marker above {@code epoch}, or null. */
    public static @Nullable EpochStart findNextEpochMarker(List<EpochStart> epochMarkers, int epoch) {
        for (EpochStart epochMarker : epochMarkers) {
            if (epochMarker.epoch() > epoch) {
                return epochMarker;
            }
        }
        return null;
    }

    /** Returns the earliest position of a leader's log at {@code offset}. */
    public static LogPosition findPositionAt(List<EpochStart> epochMarkers, long offset) {
        int epoch = epochMarkers.getFirst().epoch();
        for (EpochStart epochMarker : epochMarkers) {
            if (epochMarker.startOffset() < offset) {
                epoch = epochMarker.epoch();
            }
        }
        return new LogPosition(epoch, offset);
    }

    /** Compares a follower's end position with the leader's log, which a follower need not copy below {@code resetOffset}. */
    public static Comparison compareFollower(
            List<EpochStart> leaderEpochMarkers, long leaderEndOffset, long resetOffset, LogPosition follower) {
        if (follower.equals(LogPosition.EMPTY) && resetOffset == 0) {
            return new Comparison.Continue();
        }
        LogPosition epochEnd = findEpochEnd(leaderEpochMarkers, leaderEndOffset, follower.epoch());
        if (epochEnd == null || Math.min(follower.endOffset(), epochEnd.endOffset()) < resetOffset) {
            return new Comparison.Reset();
        }
        return epochEnd.epoch() == follower.epoch() && follower.endOffset() <= epochEnd.endOffset()
                ? new Comparison.Continue()
                : new Comparison.Truncate(epochEnd);
    }

    /** Returns where a follower truncates, given the leader's end of an epoch. The logs may still diverge before it. */
    public static LogPosition findTruncationPosition(
            List<EpochStart> epochMarkers, long startOffset, long endOffset, LogPosition leaderEpochEnd) {
        LogPosition ownEpochEnd = findEpochEnd(epochMarkers, endOffset, leaderEpochEnd.epoch());
        if (ownEpochEnd == null) {
            return new LogPosition(LogPosition.NO_EPOCH, startOffset);
        }
        // For different epochs the leader's offset is irrelevant; the next comparison starts from the follower's epoch.
        return ownEpochEnd.epoch() == leaderEpochEnd.epoch() && leaderEpochEnd.endOffset() < ownEpochEnd.endOffset()
                ? leaderEpochEnd
                : ownEpochEnd;
    }
}
