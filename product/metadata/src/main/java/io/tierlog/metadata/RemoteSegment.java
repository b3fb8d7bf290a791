package io.tierlog.metadata;

import io.tierlog.common.format.AddedField;
import io.tierlog.common.format.RecordBatches;
import java.util.UUID;

/**
 * One committed segment object.
 *
 * @param uploaderEpoch the leader epoch in which it was uploaded; part of the object key
 * @param dataEpoch the leader epoch of its batches, or {@link #COMPACTED_EPOCH}
 * @param sizeBytes the size of its batches as produced
 * @param checksum the checksum of its batches, equal on every replica
 * @param footerSizeBytes the size of the index at the end of the object, so that one GET reads it
 * @param commitTimeMs the cluster time of the commit, from which retention measures age; set by the controller. A
 *     compacted object has that of the last entry that it replaces
 * @param unstableOffsetCount the distance from {@link #getLastStableOffset} to {@code endOffset}
 * @param abortedOffsetCount the distance from {@link #getFirstAbortedOffset} to {@code endOffset}
 */
public record RemoteSegment(
        UUID segmentId,
        int uploaderEpoch,
        long startOffset,
        long endOffset,
        int dataEpoch,
        long sizeBytes,
        long maxTimestamp,
        long checksum,
        long objectSizeBytes,
        int footerSizeBytes,
        long commitTimeMs,
        @AddedField long unstableOffsetCount,
        @AddedField long abortedOffsetCount) {
    /** Creates the entry of a segment in which no transaction is aborted, and at whose end none is open. */
    public RemoteSegment(
            UUID segmentId,
            int uploaderEpoch,
            long startOffset,
            long endOffset,
            int dataEpoch,
            long sizeBytes,
            long maxTimestamp,
            long checksum,
            long objectSizeBytes,
            int footerSizeBytes,
            long commitTimeMs) {
        this(
                segmentId,
                uploaderEpoch,
                startOffset,
                endOffset,
                dataEpoch,
                sizeBytes,
                maxTimestamp,
                checksum,
                objectSizeBytes,
                footerSizeBytes,
                commitTimeMs,
                0,
                0);
    }
    /** The {@code dataEpoch} that identifies a compacted object, whose batches may have several epochs. */
    public static final int COMPACTED_EPOCH = RecordBatches.ANY_EPOCH;

    /** Returns the kind of a segment object with {@code dataEpoch}. */
    public static OpenUpload.Kind selectKind(int dataEpoch) {
        return dataEpoch == COMPACTED_EPOCH ? OpenUpload.Kind.COMPACTED_SEGMENT : OpenUpload.Kind.SEGMENT;
    }

    public boolean isCompacted() {
        return dataEpoch == COMPACTED_EPOCH;
    }

    /**
     * Returns the entry of an object that is missing or whose footer is unreadable. It keeps the offsets from the start of
     * {@code object} up to {@code endOffset} in the chain, so that reads of them wait and are not skipped: its footer of one
     * byte fails every check. Its timestamps are unknown, so no search by time skips it.
     */
    public static RemoteSegment createPlaceholder(OpenUpload object, long endOffset, int dataEpoch) {
        return new RemoteSegment(
                object.objectId(),
                object.uploaderEpoch(),
                object.startOffset(),
                endOffset,
                dataEpoch,
                0,
                Long.MAX_VALUE,
                0,
                1,
                1,
                0);
    }

    /** Returns whether the footer of the object is known, which is false only for {@link #createPlaceholder}. */
    public boolean hasFooter() {
        return footerSizeBytes > 1;
    }

    /** Returns the first offset of the oldest transaction that is open at {@code endOffset}, or {@code endOffset}. */
    public long getLastStableOffset() {
        return endOffset - unstableOffsetCount;
    }

    /** Returns the lowest first offset of the transactions whose abort marker is in this segment, or {@code endOffset}. */
    public long getFirstAbortedOffset() {
        return endOffset - abortedOffsetCount;
    }
    /** Returns the fields that determine the object's key. */
    public OpenUpload toUpload() {
        return new OpenUpload(selectKind(dataEpoch), segmentId, uploaderEpoch, startOffset);
    }

    public RemoteSegment withCommitTime(long timeMs) {
        return new RemoteSegment(
                segmentId,
                uploaderEpoch,
                startOffset,
                endOffset,
                dataEpoch,
                sizeBytes,
                maxTimestamp,
                checksum,
                objectSizeBytes,
                footerSizeBytes,
                timeMs,
                unstableOffsetCount,
                abortedOffsetCount);
    }
}
