package io.tierlog.metadata;

import io.tierlog.common.EpochStart;
import io.tierlog.common.LogPosition;
import io.tierlog.common.format.AddedField;
import java.util.ArrayList;
import java.util.List;

/**
 * What the leaders of a partition have reported about its tail. It is kept outside the brokers' disks, so it exposes a
 * rolled-back disk, and records that a later leader has replaced.
 *
 * @param epochs the most recent epochs that have records in the latest leader's log, and last that leader's own. A leader
 *     commits nothing before its epoch is here, so a record that contradicts this list was never committed
 * @param commitEpoch the epoch of the leader that reported {@code endOffset}
 * @param endOffset a high watermark; it is a lower bound, and can be as old as the epoch while the bucket proves the later commits
 * @param backlogOffset the end of the records in the bucket at {@code backlogTimeMs}
 * @param backlogTimeMs the cluster time at which the controller learned of a commit above {@code backlogOffset}, or 0
 */
public record CommittedLog(
        List<EpochStart> epochs,
        int commitEpoch,
        long endOffset,
        @AddedField long backlogOffset,
        @AddedField long backlogTimeMs) {
    public static final CommittedLog EMPTY = new CommittedLog(List.of(), LogPosition.NO_EPOCH, 0);

    private static final int MAX_EPOCH_COUNT = 32;

    /** Creates a leader's report, which has no backlog time. */
    public CommittedLog(List<EpochStart> epochs, int commitEpoch, long endOffset) {
        this(epochs, commitEpoch, endOffset, 0, 0);
    }

    /** Describes a leader's log, without the epochs that are empty or end at or below {@code remoteEndOffset}. */
    public static CommittedLog fromMarkers(
            List<EpochStart> epochMarkers, long remoteEndOffset, LogPosition committedEnd) {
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
                committedEnd.epoch(),
                committedEnd.endOffset());
    }

    /** Returns the epoch of the latest leader that may have committed anything, except for a partition's first. */
    public int getLastEpoch() {
        return epochs.isEmpty() ? LogPosition.NO_EPOCH : epochs.getLast().epoch();
    }

    /** Returns the position that every log with all committed records has reached. */
    public LogPosition getEndPosition() {
        return new LogPosition(commitEpoch, endOffset);
    }

    /** Returns the offset at which a later epoch has replaced records of a log that ended at {@code end}, or its end offset. */
    public long findReplacedOffset(LogPosition end) {
        return epochs.stream()
                .filter(start -> start.epoch() > end.epoch())
                .mapToLong(EpochStart::startOffset)
                .reduce(end.endOffset(), Math::min);
    }

    /** Returns the later epochs and the later commit of both reports, with the backlog time of this one. */
    public CommittedLog mergeReport(CommittedLog other) {
        CommittedLog laterCommit = other.getEndPosition().compareTo(getEndPosition()) > 0 ? other : this;
        CommittedLog laterEpochs = other.getLastEpoch() == getLastEpoch()
                ? laterCommit
                : other.getLastEpoch() > getLastEpoch() ? other : this;
        return new CommittedLog(
                laterEpochs.epochs, laterCommit.commitEpoch, laterCommit.endOffset, backlogOffset, backlogTimeMs);
    }

    /** Returns this log with the commit {@code position}, if that is the later one. */
    public CommittedLog withCommit(LogPosition position) {
        return position.compareTo(getEndPosition()) > 0
                ? new CommittedLog(epochs, position.epoch(), position.endOffset(), backlogOffset, backlogTimeMs)
                : this;
    }

    /** Dates the commits above {@code storedEndOffset} at {@code timeMs}, unless the first of them has a time. */
    public CommittedLog markBacklog(long storedEndOffset, long timeMs) {
        return endOffset <= storedEndOffset || (backlogTimeMs != 0 && backlogOffset >= storedEndOffset)
                ? this
                : new CommittedLog(epochs, commitEpoch, endOffset, storedEndOffset, timeMs);
    }
}
