package io.tierlog.metadata.rpc;

import io.tierlog.common.LogPosition;
import io.tierlog.common.OffsetRange;
import io.tierlog.metadata.TailExtent;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the bucket and the running brokers hold of a partition without a writable leader. All end offsets are exclusive.
 *
 * @param objectEndOffset the end of the last object in the bucket, also of one that is not committed
 * @param committedEndOffset a lower bound of what was committed
 * @param copies the reported logs, the one that a recovery would keep first
 * @param pendingBrokerIds the running brokers that may have a log, and have not reported it yet
 * @param unreachableBrokerIds the replicas whose brokers do not run
 * @param tailExtents what the tail objects hold, in the order of the start offsets
 * @param segmentHoles the offsets between {@code remoteEndOffset} and {@code objectEndOffset} that no readable segment has
 * @param unreadableTail the offsets at whose unreadable tail objects the previous recovery has stopped
 * @param mayLackLeader whether a recovery assumes that a leader has committed records without a trace before a restore
 */
public record PartitionCopies(
        long remoteEndOffset,
        long objectEndOffset,
        long committedEndOffset,
        List<LogCopy> copies,
        List<Integer> pendingBrokerIds,
        List<Integer> unreachableBrokerIds,
        List<TailExtent> tailExtents,
        List<OffsetRange> segmentHoles,
        @Nullable OffsetRange unreadableTail,
        boolean mayLackLeader) {
    /** One broker's log; see {@link ControllerRequest.ReportLog}. */
    public record LogCopy(int brokerId, LogPosition position, long recoverableEndOffset, long provenEndOffset) {}

    /** Orders the copies by length. */
    public PartitionCopies {
        copies = copies.stream()
                .sorted(Comparator.comparingLong(LogCopy::recoverableEndOffset).reversed())
                .toList();
    }

    /** Returns what a recovery with these options of {@link ControllerRequest.RecoverPartition} keeps. */
    public PartitionCopies selectRecords(boolean provenOnly, boolean keepUnproven) {
        return provenOnly || (mayLackLeader && !keepUnproven) ? withoutUnprovenRecords() : this;
    }

    private PartitionCopies withoutUnprovenRecords() {
        return new PartitionCopies(
                remoteEndOffset,
                objectEndOffset,
                committedEndOffset,
                copies.stream()
                        .map(copy -> new LogCopy(
                                copy.brokerId(), copy.position(), copy.provenEndOffset(), copy.provenEndOffset()))
                        .toList(),
                pendingBrokerIds,
                unreachableBrokerIds,
                tailExtents,
                segmentHoles,
                unreadableTail,
                mayLackLeader);
    }

    /** Returns the offset up to which the remote chain and the kept log are contiguous. */
    public long getRecoverableEndOffset() {
        return copies.isEmpty() ? remoteEndOffset : copies.getFirst().recoverableEndOffset();
    }

    /** Returns the offset up to which a replay must extend the kept log. Only a hole below a surviving segment ends it. */
    public long findReplayEndOffset() {
        long contiguousEndOffset = TailExtent.findContiguousEndOffset(tailExtents, getRecoverableEndOffset());
        return contiguousEndOffset < objectEndOffset
                ? contiguousEndOffset
                : TailExtent.findEndOffset(tailExtents, contiguousEndOffset);
    }

    /** Returns the end of the last record that a recovery keeps, if every tail object is readable. */
    public long findGapStartOffset() {
        return TailExtent.findEndOffset(tailExtents, Math.max(getRecoverableEndOffset(), objectEndOffset));
    }

    /** Returns the first offset above the segments and the kept log that no tail object has. Below {@link #findGapStartOffset}, it stops a recovery. */
    public long findFirstMissingOffset() {
        return TailExtent.findContiguousEndOffset(tailExtents, Math.max(getRecoverableEndOffset(), objectEndOffset));
    }

    /** Returns the offsets below {@link #findGapStartOffset} that a recovery skips. */
    public List<OffsetRange> listLostRanges() {
        long replayEndOffset = findReplayEndOffset();
        return segmentHoles.stream()
                .filter(hole -> hole.endOffset() > replayEndOffset)
                .map(hole -> new OffsetRange(Math.max(hole.startOffset(), replayEndOffset), hole.endOffset()))
                .toList();
    }
}
