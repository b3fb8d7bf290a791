package io.tierlog.replication;

import io.tierlog.common.EpochStart;
import io.tierlog.common.LogPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decisions that compare the epoch markers of two logs. */
public final class EpochHistory {
    /** What a leader tells a follower that subscribes. */
    sealed interface Verdict {
        /** The follower's log is a prefix of the leader's, and it continues from its end. */
        record Continue() implements Verdict {}

        /** The logs diverge at or before {@code epochEnd}, the leader's end of one of its epochs. */
        record Truncate(LogPosition epochEnd) implements Verdict {}

        /** All that the logs share is in the remote tier, so the follower starts again at the reset offset. */
        record Reset() implements Verdict {}
    }

    private EpochHistory() {}

    /** Returns the end of the highest epoch up to {@code epoch}, or null if there is none. */
    public static @Nullable LogPosition findEpochEnd(List<EpochStart> markers, long logEndOffset, int epoch) {
        long endOffset = logEndOffset;
        for (EpochStart marker : markers.reversed()) {
            if (marker.epoch() <= epoch) {
                return new LogPosition(marker.epoch(), endOffset);
            }
            endOffset = marker.startOffset();
        }
        return null;
    }

    /** Returns the first marker above {@code epoch}, or null. */
    static @Nullable EpochStart findNextMarker(List<EpochStart> markers, int epoch) {
        for (EpochStart marker : markers) {
            if (marker.epoch() > epoch) {
                return marker;
            }
        }
        return null;
    }

    /** Returns the earliest position of a leader's log at {@code offset}. */
    static LogPosition findPositionAt(List<EpochStart> markers, long offset) {
        int epoch = markers.getFirst().epoch();
        for (EpochStart marker : markers) {
            if (marker.startOffset() < offset) {
                epoch = marker.epoch();
            }
        }
        return new LogPosition(epoch, offset);
    }

    /** Compares a follower's end position with the leader's log, which a follower need not copy below {@code resetOffset}. */
    static Verdict compareFollower(
            List<EpochStart> leaderMarkers, long leaderEndOffset, long resetOffset, LogPosition follower) {
        if (follower.equals(LogPosition.EMPTY) && resetOffset == 0) {
            return new Verdict.Continue();
        }
        LogPosition epochEnd = findEpochEnd(leaderMarkers, leaderEndOffset, follower.epoch());
        if (epochEnd == null || Math.min(follower.endOffset(), epochEnd.endOffset()) < resetOffset) {
            return new Verdict.Reset();
        }
        return epochEnd.epoch() == follower.epoch() && follower.endOffset() <= epochEnd.endOffset()
                ? new Verdict.Continue()
                : new Verdict.Truncate(epochEnd);
    }

    /** Returns where a follower truncates, given the leader's end of an epoch. The logs may still diverge before it. */
    static LogPosition findTruncationPosition(
            List<EpochStart> markers, long startOffset, long endOffset, LogPosition leaderEpochEnd) {
        LogPosition ownEpochEnd = findEpochEnd(markers, endOffset, leaderEpochEnd.epoch());
        if (ownEpochEnd == null) {
            return new LogPosition(LogPosition.NO_EPOCH, startOffset);
        }
        // For different epochs the leader's offset says nothing; the next comparison starts from the follower's epoch.
        return ownEpochEnd.epoch() == leaderEpochEnd.epoch() && leaderEpochEnd.endOffset() < ownEpochEnd.endOffset()
                ? leaderEpochEnd
                : ownEpochEnd;
    }
}
