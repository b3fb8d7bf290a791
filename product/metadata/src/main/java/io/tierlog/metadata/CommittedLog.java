package io.tierlog.metadata;

import io.tierlog.common.EpochStart;
import io.tierlog.common.LogPosition;
import java.util.ArrayList;
import java.util.List;

/**
 * What a leader has reported as committed. It is kept outside the brokers' disks, so it exposes a rolled-back disk. It is a
 * lower bound, since reports are periodic.
 *
 * @param epochs the most recent epochs that have records; the last entry is the reporting leader's epoch
 * @param endOffset the leader's high watermark
 */
public record CommittedLog(List<EpochStart> epochs, long endOffset) {
    public static final CommittedLog EMPTY = new CommittedLog(List.of(), 0);

    private static final int MAX_EPOCH_COUNT = 32;

    /** Describes a leader's log, without the epochs that are empty or end at or below {@code remoteEndOffset}. */
    public static CommittedLog fromMarkers(List<EpochStart> epochMarkers, long remoteEndOffset, long highWatermark) {
        List<EpochStart> epochs = new ArrayList<>();
        for (int index = 0; index < epochMarkers.size(); index++) {
            EpochStart marker = epochMarkers.get(index);
            if (index == epochMarkers.size() - 1
                    || epochMarkers.get(index + 1).startOffset() > Math.max(marker.startOffset(), remoteEndOffset)) {
                epochs.add(marker);
            }
        }
        return new CommittedLog(
                List.copyOf(epochs.subList(Math.max(0, epochs.size() - MAX_EPOCH_COUNT), epochs.size())),
                highWatermark);
    }

    /** Returns the position that every log with all committed records has reached. */
    public LogPosition getEndPosition() {
        return new LogPosition(
                epochs.isEmpty() ? LogPosition.NO_EPOCH : epochs.getLast().epoch(), endOffset);
    }

    /** Returns {@code other} if it is a later report than this one, and otherwise this one. */
    public CommittedLog selectLater(CommittedLog other) {
        return other.getEndPosition().compareTo(getEndPosition()) > 0 ? other : this;
    }
}
