package io.tierlog.simulation.client;

import io.tierlog.common.PartitionId;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What clients have been told about one partition. Each method throws {@link AssertionError} on a contradiction. */
public final class PartitionHistory {
    private final PartitionId partitionId;
    private final NavigableMap<Long, Long> recordIdsByOffset = new TreeMap<>();
    private final Map<Long, Long> offsetsByRecordId = new HashMap<>();
    private final Map<Long, Long> lostRecordIdsByOffset = new HashMap<>();
    private final NavigableMap<Integer, Long> consumedEndOffsetsByEpoch = new TreeMap<>();
    private long nextRecordId;
    private long nextProducerId;
    private long reportedEarliestOffset;
    private long reportedLatestOffset;
    private long deletableEndOffset;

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
        SortedMap<Long, Long> lostRecords = recordIdsByOffset.tailMap(offset);
        lostRecords.values().forEach(offsetsByRecordId::remove);
        lostRecordIdsByOffset.putAll(lostRecords);
        lostRecords.clear();
    }

    /** Returns the highest earliest offset that a client has been told. */
    public long getReportedEarliestOffset() {
        return reportedEarliestOffset;
    }

    /** Returns the end of what clients know to be committed. */
    public long getReportedLatestOffset() {
        return reportedLatestOffset;
    }

    /** Records an earliest offset; {@code minimumOffset} is what had been reported when the request was sent. */
    public void observeEarliestOffset(long offset, long minimumOffset) {
        checkCondition(offset >= minimumOffset, "The earliest offset decreased from %d to %d", minimumOffset, offset);
        reportedEarliestOffset = Math.max(reportedEarliestOffset, offset);
    }

    /** Records a latest offset; {@code minimumOffset} is what had been reported when the request was sent. */
    public void observeLatestOffset(long offset, long minimumOffset) {
        checkCondition(offset >= minimumOffset, "The latest offset decreased from %d to %d", minimumOffset, offset);
        reportedLatestOffset = Math.max(reportedLatestOffset, offset);
    }

    /** Allows the deletion of the records below {@code endOffset}, because of DeleteRecords or a retention limit. */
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
}
