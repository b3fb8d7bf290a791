package io.tierlog.simulation.check;

import io.tierlog.common.EpochStart;
import io.tierlog.common.OffsetRange;
import io.tierlog.metadata.ReadAhead;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import io.tierlog.storage.TailRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** What the replicas of one partition have committed and when, read from their high watermarks after every event. */
public final class CommitHistory {
    private final NavigableMap<Long, Integer> epochsByStartOffset = new TreeMap<>();
    private final NavigableMap<Long, Long> commitNanosByEndOffset = new TreeMap<>();
    private final NavigableMap<Long, Long> segmentBytesByStartOffset = new TreeMap<>();
    /** The metadata drops a gap below the log start offset, possibly before a response across it arrives. */
    private final List<OffsetRange> gaps = new ArrayList<>();

    /** The offsets of the empty batch with which each epoch began, if it did. */
    private final Map<Integer, Optional<OffsetRange>> skipsByEpoch = new HashMap<>();

    private final Set<Long> skipTargets = new HashSet<>();
    private final NavigableMap<Long, Long> committedSkipEnds = new TreeMap<>();
    private final long firstOffset;
    private long endOffset;
    private long deletedEndOffset;
    private long hiddenEndOffset;
    private long obsoleteEndOffset;

    public CommitHistory(long firstOffset) {
        this.firstOffset = firstOffset;
        this.endOffset = firstOffset;
    }

    /** Returns the offset at which the partition began. The lower ones belong to earlier topics of its name. */
    public long getFirstOffset() {
        return firstOffset;
    }

    /** Returns the highest high watermark that any replica has had. */
    public long getEndOffset() {
        return endOffset;
    }

    /** Records the offsets by which the high watermark of {@code log} exceeds {@link #getEndOffset}. */
    public void observeLog(LocalLog log, long nowNanos) {
        observeSkip(log);
        long highWatermark = log.getHighWatermark();
        if (highWatermark <= endOffset) {
            return;
        }
        for (EpochStart epochMarker : log.getEpochs()) {
            if (epochMarker.startOffset() < highWatermark) {
                epochsByStartOffset.put(Math.max(epochMarker.startOffset(), endOffset), epochMarker.epoch());
                skipsByEpoch
                        .getOrDefault(epochMarker.epoch(), Optional.empty())
                        .filter(skip -> skip.endOffset() > endOffset && hasBatchOf(log, epochMarker))
                        .ifPresent(skip -> addCommittedSkip(log, skip));
            }
        }
        for (LocalSegment segment : log.getSegments().reversed()) {
            if (segment.getEndOffset() <= endOffset) {
                break;
            }
            if (segment.getStartOffset() < highWatermark) {
                segmentBytesByStartOffset.put(segment.getStartOffset(), segment.getSizeBytes());
            }
        }
        commitNanosByEndOffset.put(highWatermark, nowNanos);
        endOffset = highWatermark;
    }

    /** Allows skips that end at {@code skipTarget}, and returns whether that is new. */
    boolean addSkipTarget(long skipTarget) {
        return skipTargets.add(skipTarget);
    }

    /** Consumers may pass a skip, so it must replace no committed record. */
    private void addCommittedSkip(LocalLog log, OffsetRange skip) {
        if (!skipTargets.contains(skip.endOffset())) {
            throw new AssertionError("skip=%s ends at none of skipTargets=%s (partition=%s)"
                    .formatted(skip, skipTargets, log.getPartitionId()));
        }
        if (skip.startOffset() < endOffset || skip.endOffset() - skip.startOffset() > ReadAhead.MARGIN) {
            throw new AssertionError("skip=%s exceeds the margin or starts below committedOffset=%d (partition=%s)"
                    .formatted(skip, endOffset, log.getPartitionId()));
        }
        committedSkipEnds.put(skip.startOffset(), skip.endOffset());
    }

    /** Removes the commits from {@code offset} on, an earlier {@link #getEndOffset}, after a rollback of every disk. */
    public void removeCommitsFrom(long offset) {
        epochsByStartOffset.tailMap(offset).clear();
        commitNanosByEndOffset.tailMap(offset, false).clear();
        committedSkipEnds.tailMap(offset).clear();
        endOffset = offset;
    }

    /** The first batch of an epoch is in the tail cache after the event that appends it. */
    private void observeSkip(LocalLog log) {
        if (log.getLastEpoch() < 0 || skipsByEpoch.containsKey(log.getLastEpoch())) {
            return;
        }
        long startOffset = log.getEpochs().getLast().startOffset();
        if (startOffset < log.getEndOffset()) {
            TailRange firstBatch = log.findTailRange(startOffset, log.getEndOffset(), 1);
            skipsByEpoch.put(
                    log.getLastEpoch(),
                    firstBatch != null && firstBatch.startsWithEmptyBatch()
                            ? Optional.of(new OffsetRange(startOffset, firstBatch.getEndOffset()))
                            : Optional.empty());
        }
    }

    private static boolean hasBatchOf(LocalLog log, EpochStart epochMarker) {
        LocalSegment segment = log.findSegment(epochMarker.startOffset());
        return segment != null && segment.getEpoch() == epochMarker.epoch();
    }

    /** Returns the first offset at or after {@code offset} that no committed empty batch of an election has taken. */
    public long passSkips(long offset) {
        Map.Entry<Long, Long> skip = committedSkipEnds.floorEntry(offset);
        return skip != null && offset < skip.getValue() ? passSkips(skip.getValue()) : offset;
    }

    /** Returns the highest log start offset that the metadata has had; a restore may lower the current one. */
    public long getHiddenEndOffset() {
        return hiddenEndOffset;
    }

    /** Returns the exclusive end of the records that have been removed, so that no undelete restores them. */
    public long getDeletedEndOffset() {
        return deletedEndOffset;
    }

    /** Records up to where the records are deleted or superseded. */
    public void observeRemoteLog(RemoteLog remoteLog) {
        deletedEndOffset = Math.max(deletedEndOffset, remoteLog.getRetainedStartOffset());
        hiddenEndOffset = Math.max(hiddenEndOffset, remoteLog.logStartOffset());
        obsoleteEndOffset = Math.max(obsoleteEndOffset, remoteLog.getObsoleteEndOffset());
    }

    /** Records offsets that {@code partition recover} has skipped. */
    public void addGap(OffsetRange gap) {
        gaps.add(gap);
    }

    /** Returns every gap that the metadata has ever had, oldest first. */
    public List<OffsetRange> getGaps() {
        return Collections.unmodifiableList(gaps);
    }

    /** Returns the first offset at or after {@code offset} and {@link #getFirstOffset} that is in no gap and no skip. */
    public long skipGaps(long offset) {
        long nextOffset = passSkips(Math.max(offset, firstOffset));
        for (OffsetRange gap : gaps) {
            nextOffset = gap.containsOffset(nextOffset) ? passSkips(gap.endOffset()) : nextOffset;
        }
        return nextOffset;
    }

    /** Returns the first offset at or after {@code offset} that has never been deleted, superseded or part of a gap. */
    public long skipObsoleteOffsets(long offset) {
        return skipGaps(Math.max(offset, obsoleteEndOffset));
    }

    /** Returns the last offset at or before {@code offset} that is in no gap, or -1. */
    long skipGapsBackward(long offset) {
        long previousOffset = offset;
        for (OffsetRange gap : gaps.reversed()) {
            previousOffset = gap.containsOffset(previousOffset) ? gap.startOffset() - 1 : previousOffset;
        }
        return previousOffset;
    }

    /** Returns whether the record that {@code epoch} wrote at {@code offset} is the committed one. */
    boolean isCommitted(long offset, int epoch) {
        return getEpoch(offset) == epoch;
    }

    /** Returns the first offset of {@code offsets} at which another epoch than {@code epoch} has committed, or -1. */
    public long findOtherEpoch(OffsetRange offsets, int epoch) {
        for (long offset = offsets.startOffset(); offset < Math.min(offsets.endOffset(), endOffset); offset++) {
            if (!isCommitted(offset, epoch)) {
                return offset;
            }
        }
        return -1;
    }

    /** Returns the epoch of the committed record at {@code offset}, or -1. */
    int getEpoch(long offset) {
        Map.Entry<Long, Integer> entry = epochsByStartOffset.floorEntry(offset);
        return offset < endOffset && entry != null ? entry.getValue() : -1;
    }

    /** Returns when the record at {@code offset} was committed, or {@link Long#MAX_VALUE} if it is not. */
    long getCommitNanos(long offset) {
        Map.Entry<Long, Long> entry = commitNanosByEndOffset.higherEntry(offset);
        return entry == null ? Long.MAX_VALUE : entry.getValue();
    }

    /** Returns an upper bound on the committed bytes of the segments that start at or after {@code offset}. */
    long computeBytesFrom(long offset) {
        return segmentBytesByStartOffset.tailMap(offset).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }
}
