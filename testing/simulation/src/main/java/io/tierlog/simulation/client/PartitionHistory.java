package io.tierlog.simulation.client;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The responses that clients have received for one partition. Each method throws {@link AssertionError} on a contradiction. */
public final class PartitionHistory {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionHistory.class);

    private final PartitionId partitionId;
    private final NavigableMap<Long, Long> recordIdsByOffset = new TreeMap<>();
    private final Map<Long, Long> offsetsByRecordId = new HashMap<>();
    private final NavigableMap<Long, Long> lostRecordIdsByOffset = new TreeMap<>();
    private final List<OffsetRange> gaps = new ArrayList<>();
    private final List<OffsetRange> unobservableRanges = new ArrayList<>();
    private final List<OffsetRange> undeletedRanges = new ArrayList<>();
    private final NavigableMap<Integer, Long> consumedEndOffsetsByEpoch = new TreeMap<>();
    private final List<Long> rollbackOffsets = new ArrayList<>();
    private long nextRecordId;
    private long nextProducerId;
    private long reportedEarliestOffset;
    private int earliestOffsetResetCount;
    private long reportedLatestOffset;
    private long deletableEndOffset;
    private int discontinuityCount;
    private boolean split;
    private LongConsumer acknowledgementListener = _ -> {};

    public PartitionHistory(PartitionId partitionId) {
        this.partitionId = partitionId;
    }

    public PartitionId getPartitionId() {
        return partitionId;
    }

    public long allocateProducerId() {
        return nextProducerId++;
    }

    /** Returns the first of {@code count} new record ids. */
    public long allocateRecordIds(int count) {
        nextRecordId += count;
        return nextRecordId - count;
    }

    /** Records that an {@code acks=all} response or a fetch has shown {@code recordId} at {@code offset}. */
    public void observeRecord(long offset, long recordId) {
        if (gaps.stream().anyMatch(gap -> gap.containsOffset(offset))) {
            // Replicas that the recovery could not reach still serve records there.
            checkCondition(
                    unobservableRanges.stream().noneMatch(range -> range.containsOffset(offset)),
                    "A client got offset=%d inside a gap, beyond the margin above the bucket",
                    offset);
            long knownRecordId = lostRecordIdsByOffset.computeIfAbsent(offset, _ -> recordId);
            checkCondition(
                    knownRecordId == recordId, "The lost offset=%d was reused for recordId=%d", offset, recordId);
            return;
        }
        Long knownRecordId = recordIdsByOffset.putIfAbsent(offset, recordId);
        Long knownOffset = offsetsByRecordId.putIfAbsent(recordId, offset);
        checkCondition(
                knownRecordId == null || knownRecordId == recordId,
                "One record per offset: offset=%d has recordId=%d and had recordId=%d",
                offset,
                recordId,
                knownRecordId);
        checkCondition(
                knownOffset == null || knownOffset == offset,
                "Duplicate: recordId=%d is at offset=%d and at offset=%d",
                recordId,
                offset,
                knownOffset);
        checkCondition(
                lostRecordIdsByOffset.getOrDefault(offset, recordId) == recordId,
                "The lost offset=%d was reused for recordId=%d",
                offset,
                recordId);
        reportedLatestOffset = Math.max(reportedLatestOffset, offset + 1);
    }

    /** Records that a consumer has read a batch of {@code leaderEpoch} that ends at {@code endOffset}. */
    public void observeBatchEnd(int leaderEpoch, long endOffset) {
        consumedEndOffsetsByEpoch.merge(leaderEpoch, endOffset, Math::max);
    }

    /** Returns how far consumers have read the records of each leader epoch. */
    public NavigableMap<Integer, Long> getConsumedEndOffsets() {
        return Collections.unmodifiableNavigableMap(consumedEndOffsetsByEpoch);
    }

    /** Returns the observed records. */
    public NavigableMap<Long, Long> getRecordIdsByOffset() {
        return Collections.unmodifiableNavigableMap(recordIdsByOffset);
    }

    /** Removes the records from {@code offset} on, after the destruction of all their copies. Their offsets stay taken. */
    public void removeRecordsFrom(long offset) {
        removeRecords(recordIdsByOffset.tailMap(offset));
    }

    /** Like {@link #removeRecordsFrom} after a rollback of every disk, which the consumers of those records may see as a truncation. */
    void acceptRollback(long offset) {
        LOG.info(
                "A rollback of partition={} to offset={} affects readRecordCount={}",
                partitionId,
                offset,
                recordIdsByOffset.tailMap(offset).size());
        removeRecordsFrom(offset);
        consumedEndOffsetsByEpoch.replaceAll((_, endOffset) -> Math.min(endOffset, offset));
        rollbackOffsets.add(offset);
    }

    /** Returns whether a rollback can have removed the records that a consumer has read in {@code offsets}. */
    boolean isRolledBack(OffsetRange offsets) {
        return rollbackOffsets.stream().anyMatch(offset -> offset <= offsets.startOffset())
                && !lostRecordIdsByOffset
                        .subMap(offsets.startOffset(), offsets.endOffset())
                        .isEmpty();
    }

    private void removeRecords(SortedMap<Long, Long> lostRecords) {
        lostRecords.values().forEach(offsetsByRecordId::remove);
        lostRecordIdsByOffset.putAll(lostRecords);
        lostRecords.clear();
    }

    /** Removes the records that {@code partition recover} has skipped. No client may get or have got one from {@code observableEndOffset} on. */
    public void addGap(OffsetRange gap, long observableEndOffset) {
        gaps.add(gap);
        unobservableRanges.add(
                new OffsetRange(Math.clamp(observableEndOffset, gap.startOffset(), gap.endOffset()), gap.endOffset()));
        removeRecords(recordIdsByOffset.subMap(gap.startOffset(), gap.endOffset()));
        OffsetRange observed = getObservedOffsets(gap);
        checkCondition(
                observed.endOffset() <= Math.max(gap.startOffset(), observableEndOffset),
                "Clients got offsets=%s inside a gap, above observableEndOffset=%d",
                observed,
                observableEndOffset);
        discontinuityCount++;
    }

    /** Returns the offsets from the start of {@code gap} to the last record that a client has seen inside it. */
    public OffsetRange getObservedOffsets(OffsetRange gap) {
        Long lastOffset = lostRecordIdsByOffset.lowerKey(gap.endOffset());
        return new OffsetRange(
                gap.startOffset(),
                lastOffset == null ? gap.startOffset() : Math.max(gap.startOffset(), lastOffset + 1));
    }

    /** Sets whether replicas that a recovery could not reach may be accepting writes beside their successors. */
    public void setSplit(boolean isSplit) {
        split = isSplit;
        discontinuityCount++;
    }

    /** Returns a number that changes with each event after which a leader may lack a producer's acknowledged batches. */
    public int getDiscontinuityCount() {
        return discontinuityCount;
    }

    /** Returns whether a leader may lack batches that were acknowledged since {@code earlierDiscontinuityCount}. */
    public boolean hasDiscontinuitySince(int earlierDiscontinuityCount) {
        return split || discontinuityCount != earlierDiscontinuityCount;
    }

    /** Clears the earliest offsets that clients have received, since a restore may lower them. */
    public void resetEarliestOffset() {
        reportedEarliestOffset = 0;
        earliestOffsetResetCount++;
    }

    /** Returns the highest earliest offset that a client has received. */
    public long getReportedEarliestOffset() {
        return reportedEarliestOffset;
    }

    /** Returns the end of what clients know to be committed. */
    public long getReportedLatestOffset() {
        return reportedLatestOffset;
    }

    /** Records that an undelete has made {@code offsets} visible again. */
    public void observeUndelete(OffsetRange offsets) {
        undeletedRanges.add(offsets);
    }

    /** Returns the lowest offset that may be visible after a broker, possibly a stale one, has reported {@code earliestOffset}. */
    public long computeLowestVisibleOffset(long earliestOffset) {
        // An earliest offset above an undeleted range comes from a later deletion, which that undelete cannot reverse.
        return undeletedRanges.stream()
                .filter(range -> earliestOffset <= range.endOffset())
                .map(OffsetRange::startOffset)
                .reduce(earliestOffset, Math::min);
    }

    /** Returns the check of the earliest offset, at least {@code requiredOffset}, in the response to a request that is sent now. */
    public LongConsumer createEarliestOffsetCheck(long requiredOffset) {
        long minimumOffset = Math.max(requiredOffset, reportedEarliestOffset);
        int resetCountAtRequest = earliestOffsetResetCount;
        return offset -> {
            // A leader that a recovery could not reach lacks the gap in its metadata.
            checkCondition(
                    offset >= computeLowestVisibleOffset(minimumOffset) || split,
                    "The earliest offset decreased from %d to %d",
                    minimumOffset,
                    offset);
            // A response from before a restore can arrive after it.
            if (resetCountAtRequest == earliestOffsetResetCount) {
                reportedEarliestOffset = Math.max(reportedEarliestOffset, offset);
            }
        };
    }

    /** Records a latest offset; {@code minimumOffset} is what had been reported when the request was sent. */
    public void observeLatestOffset(long offset, long minimumOffset) {
        checkCondition(offset >= minimumOffset, "The latest offset decreased from %d to %d", minimumOffset, offset);
        reportedLatestOffset = Math.max(reportedLatestOffset, offset);
    }

    /** Allows the deletion of the records below {@code endOffset}, whatever the retention limits. */
    public void allowDeletionBelow(long endOffset) {
        deletableEndOffset = Math.max(deletableEndOffset, endOffset);
    }

    public long getDeletableEndOffset() {
        return deletableEndOffset;
    }

    /** Throws an {@link AssertionError} with the formatted message and the partition unless {@code condition} holds. */
    @SuppressWarnings("AnnotateFormatMethod")
    public void checkCondition(boolean condition, String messageFormat, @Nullable Object... arguments) {
        if (!condition) {
            throw new AssertionError(messageFormat.formatted(arguments) + " (partition=" + partitionId + ")");
        }
    }

    /** Sets the check of the exclusive end offset of each batch that is acknowledged with {@code acks=all}. */
    public void setAcknowledgementListener(LongConsumer listener) {
        acknowledgementListener = listener;
    }

    void observeAcknowledgement(long endOffset) {
        acknowledgementListener.accept(endOffset);
    }
}
