package io.tierlog.replication.copies;

import static io.tierlog.common.EpochStart.NO_DIVERGENCE;

import io.tierlog.common.EpochStart;
import io.tierlog.common.LogPosition;
import io.tierlog.common.OffsetRange;
import io.tierlog.metadata.CommittedLog;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.TailExtent;
import io.tierlog.metadata.TailRecovery;
import io.tierlog.metadata.TailStreams;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.replication.protocol.EpochHistory;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares a local log with the history that the metadata records: the remote chain, and then the committed epochs. */
public record LogComparison(LocalLog log, Partition partition, CommittedLog committedLog) {
    /** Describes the log, whose end must be synced, to the controller. */
    public ControllerRequest.ReportLog createReport(int brokerId, long brokerEpoch) {
        long remoteEndOffset = partition.remoteLog().endOffset();
        return new ControllerRequest.ReportLog(
                log.getPartitionId(),
                partition.state().leaderEpoch(),
                brokerId,
                brokerEpoch,
                new LogPosition(log.getLastEpoch(), log.getEndOffset()),
                CommittedLog.fromMarkers(log.getEpochs(), remoteEndOffset - 1, LogPosition.EMPTY)
                        .epochs(),
                findContinuationEndOffset(),
                findProvenEndOffset(),
                log.getSegments().stream()
                        .anyMatch(segment -> segment.isDamaged() && segment.getEndOffset() > remoteEndOffset));
    }

    /**
     * Returns the position from which the sealed streams of {@code tail} complete this log up to {@code endOffset}, or null if
     * the log needs nothing or they cannot complete it.
     *
     * @param prefersBucket whether the tail objects also replace records below the high watermark that may differ from theirs
     */
    public @Nullable LogPosition findReplayStart(TailStreams tail, long endOffset, boolean prefersBucket) {
        LogPosition remoteEnd = partition.remoteLog().getEndPosition();
        long offset = Math.min(findContinuationEndOffset(), findTrustedEndOffset(tail, prefersBucket));
        if (offset >= endOffset || tail.findReplayEndOffset(log.getPartitionId(), offset) < endOffset) {
            return null;
        }
        return offset > remoteEnd.endOffset() ? EpochHistory.findPositionAt(log.getEpochs(), offset) : remoteEnd;
    }

    /**
     * Returns the segments that may hold the last copy of an acknowledged record: those with offsets inside a gap, in a damaged
     * object or from {@code replayStartOffset} on, and those that the history has replaced although they were committed, or in the
     * course of a recovery.
     */
    public List<LocalSegment> listIrreplaceableSegments(long replayStartOffset) {
        RemoteLog remoteLog = partition.remoteLog();
        boolean precedesRecovery = log.getLastEpoch() < partition.state().resetEpoch();
        long startOffset = partition.findObsoleteEndOffset(log.getLastEpoch());
        List<OffsetRange> gaps = new ArrayList<>(precedesRecovery ? remoteLog.gaps() : remoteLog.listLostRanges());
        TailRecovery recovery = partition.state().recovery();
        if (recovery != null) {
            gaps.add(recovery.gap());
        }
        List<LocalSegment> segments = new ArrayList<>();
        for (LocalSegment segment : log.getSegments()) {
            long divergenceOffset = findDivergenceOffset(segment);
            boolean isSkipped = gaps.stream()
                    .anyMatch(gap -> segment.getStartOffset() < gap.endOffset()
                            && (segment.getEndOffset() > gap.startOffset() || divergenceOffset != NO_DIVERGENCE));
            if (segment.getEndOffset() > startOffset
                    && (isSkipped
                            || divergenceOffset < log.getHighWatermark()
                            || segment.getEndOffset() > replayStartOffset
                            || remoteLog.hasDamage(segment.getStartOffset(), segment.getEndOffset()))) {
                segments.add(segment);
            }
        }
        return segments;
    }

    /** Returns the offset from which the tail objects may have other records than this log, although the metadata shows no divergence. */
    private long findTrustedEndOffset(TailStreams tail, boolean prefersBucket) {
        long provenEndOffset = findProvenEndOffset();
        long remoteEndOffset = partition.remoteLog().endOffset();
        LogPosition sealedEnd = tail.findSealedEnd(log.getPartitionId());
        if (provenEndOffset == Long.MAX_VALUE
                || sealedEnd.endOffset() <= remoteEndOffset
                || !EpochStart.contradictsRecord(log.getEpochs(), sealedEnd)) {
            return Long.MAX_VALUE;
        }
        List<TailExtent> extents = tail.listSealedExtents(log.getPartitionId());
        long offset = extents.stream()
                .mapToLong(extent -> findCommonEndOffset(extent.end()))
                .reduce(remoteEndOffset, Math::max);
        LocalSegment segment = log.findSegment(offset);
        if (segment != null && offset < log.getHighWatermark()) {
            // A log cannot be cut below its high watermark, except at the start of a segment.
            offset = Math.max(remoteEndOffset, segment.getStartOffset());
        }
        return prefersBucket && TailExtent.findContiguousEndOffset(extents, offset) >= sealedEnd.endOffset()
                ? Math.min(offset, provenEndOffset)
                : provenEndOffset;
    }

    /** Returns an offset below which this log equals a log that ends at {@code end}: both have the last record from the same leader. */
    private long findCommonEndOffset(LogPosition end) {
        return log.getSegments().stream()
                .filter(segment -> segment.getEpoch() == end.epoch() && segment.getStartOffset() < end.endOffset())
                .mapToLong(segment -> Math.min(segment.getEndOffset(), end.endOffset()))
                .max()
                .orElse(0);
    }

    /**
     * Returns the offset from which an unknown leader may have replaced this log's records. After a restore, and until the
     * first new leader, the metadata lacks the epochs that began after the snapshot.
     */
    private long findProvenEndOffset() {
        int knownEpoch = Math.max(log.getLastEpoch(), committedLog.getLastEpoch());
        return knownEpoch
                        >= PartitionState.getFirstLeaderEpoch(
                                PartitionState.getGeneration(partition.state().leaderEpoch()))
                ? Long.MAX_VALUE
                : Math.max(
                        partition.remoteLog().endOffset(), Math.max(log.getHighWatermark(), committedLog.endOffset()));
    }

    /** Returns the exclusive end of the intact records that can extend the remote chain, or the chain's end. */
    private long findContinuationEndOffset() {
        LogPosition remoteEnd = partition.remoteLog().getEndPosition();
        long endOffset = remoteEnd.endOffset();
        LocalSegment previous = log.findSegment(endOffset - 1);
        if (log.getLastEpoch() < partition.state().resetEpoch()
                || (previous != null && findDivergenceOffset(previous) < endOffset)) {
            return endOffset;
        }
        if (!log.getSegments().isEmpty()) {
            // After a restore the chain may end below evicted segments, which the uploader then attaches.
            endOffset = Math.max(endOffset, log.getStartOffset());
        }
        while (true) {
            LocalSegment segment = log.findSegment(endOffset);
            if (segment == null
                    || segment.getStartOffset() != endOffset
                    || segment.getEpoch() < remoteEnd.epoch()
                    || segment.isDamaged()) {
                return endOffset;
            }
            long divergenceOffset = findDivergenceOffset(segment);
            if (divergenceOffset != NO_DIVERGENCE) {
                // A log cannot be cut below its high watermark, except at the start of a segment.
                return divergenceOffset < log.getHighWatermark() ? endOffset : divergenceOffset;
            }
            endOffset = segment.getEndOffset();
        }
    }

    /** Returns the first offset of {@code segment} that the history gives to another epoch. */
    private long findDivergenceOffset(LocalSegment segment) {
        RemoteLog remoteLog = partition.remoteLog();
        long offset = EpochStart.findOtherEpoch(
                remoteLog.epochs(),
                segment.getEpoch(),
                segment.getStartOffset(),
                Math.min(segment.getEndOffset(), remoteLog.endOffset()));
        // A leader after the report may have committed records that the reporting leader did not have.
        return offset != NO_DIVERGENCE || log.getLastEpoch() > committedLog.getLastEpoch()
                ? offset
                : EpochStart.findOtherEpoch(
                        committedLog.epochs(),
                        segment.getEpoch(),
                        Math.max(segment.getStartOffset(), remoteLog.endOffset()),
                        segment.getEndOffset());
    }
}
