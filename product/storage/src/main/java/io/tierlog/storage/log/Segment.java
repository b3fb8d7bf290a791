package io.tierlog.storage.log;

import io.tierlog.storage.LocalSegment;
import io.tierlog.storage.segment.BlockIndex;
import io.tierlog.storage.segment.SegmentFile;
import io.tierlog.storage.segment.SegmentSummary;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The in-memory state of one segment. Only an open segment has its index on the heap. */
final class Segment implements LocalSegment {
    private final SegmentFile file;
    private SegmentSummary summary;

    /** The batches whose write to the file has been submitted; the totals of all batches once the segment is closed. */
    private SegmentSummary submitted;

    /** Null if the segment is closed, or its file is plain. */
    private @Nullable BlockIndex blocks;

    /** The size of the batches minus {@link #getStoredBytes}. */
    private long savedBytes;

    private boolean isIndexRecovered;
    private int pendingWriteCount;
    private boolean isClosed;
    private boolean isDamaged;
    private boolean isTruncated;
    private boolean hasRemovedBatches;

    /** Creates a segment whose file holds all batches of {@code summary}. */
    Segment(SegmentFile file, SegmentSummary summary, boolean isClosed) {
        this.file = file;
        this.summary = summary;
        this.submitted = isClosed ? summary : summary.createView();
        this.isClosed = isClosed;
        this.blocks = isClosed || file.isPlain() ? null : new BlockIndex();
    }

    @Override
    public long getStartOffset() {
        return summary.getStartOffset();
    }

    @Override
    public long getEndOffset() {
        return summary.getEndOffset();
    }

    @Override
    public int getEpoch() {
        return summary.getEpoch();
    }

    @Override
    public long getSizeBytes() {
        return summary.getSizeBytes();
    }

    @Override
    public long getMaxTimestamp() {
        return summary.getMaxTimestamp();
    }

    @Override
    public long getChecksum() {
        return summary.getChecksum();
    }

    @Override
    public boolean isClosed() {
        return isClosed;
    }

    @Override
    public boolean isDamaged() {
        return isDamaged;
    }

    @Override
    public Path getPath() {
        return file.getPath();
    }

    @Override
    public String toString() {
        return summary.toString();
    }

    @Override
    public long getStoredBytes() {
        return summary.getSizeBytes() - savedBytes;
    }

    long getSavedBytes() {
        return savedBytes;
    }

    void setSavedBytes(long savedBytes) {
        this.savedBytes = savedBytes;
    }

    @Nullable
    BlockIndex getBlocks() {
        return blocks;
    }

    /** Returns true once for each block index: when its completion from the file has not been requested before. */
    boolean requestIndexRecovery() {
        boolean isFirstRequest = !isIndexRecovered;
        isIndexRecovered = true;
        hasRemovedBatches = true;
        return isFirstRequest;
    }

    SegmentFile getFile() {
        return file;
    }

    SegmentSummary getSummary() {
        return summary;
    }

    SegmentSummary getSubmittedSummary() {
        return submitted;
    }

    long getUnsubmittedBytes() {
        return summary.getSizeBytes() - submitted.getSizeBytes();
    }

    /** Returns whether a truncation has cut or reopened the segment. Replay would write the removed bytes over bypassed batches. */
    boolean isTruncated() {
        return isTruncated;
    }

    /** Returns whether the file may hold batches that a truncation or a crash has removed from the log. Unlike {@link #isTruncated}, checkpoints store it. */
    boolean hasRemovedBatches() {
        return hasRemovedBatches;
    }

    void setHasRemovedBatches(boolean hasRemovedBatches) {
        this.hasRemovedBatches = hasRemovedBatches;
    }

    boolean hasPendingWrites() {
        return pendingWriteCount > 0;
    }

    void markAllSubmitted() {
        submitted = summary.createView();
    }

    /** Counts the first batches, whose totals are {@code prefixTotals}, as submitted. */
    void markSubmitted(SegmentSummary prefixTotals) {
        submitted = summary.createPrefixView(prefixTotals);
    }

    void beginWrite() {
        pendingWriteCount++;
    }

    void endWrite() {
        pendingWriteCount--;
    }

    /** Drops the index from the heap. The write of the last batches and the footer has been submitted. */
    void markClosed() {
        isClosed = true;
        blocks = null;
        summary = summary.copyTotals();
        submitted = summary;
    }

    /** Makes this the open segment, with only the batches of {@code retained}. */
    void truncateTo(SegmentSummary retained) {
        file.invalidateReaders();
        if (!file.isPlain()) {
            // The removed batches stay in the file.
            savedBytes -= summary.getSizeBytes() - retained.getSizeBytes();
            if (isClosed) {
                blocks = new BlockIndex();
                isIndexRecovered = false;
            }
        }
        summary = retained;
        markAllSubmitted();
        isClosed = false;
        isTruncated = true;
        hasRemovedBatches = true;
    }

    void markDamaged() {
        isDamaged = true;
    }

    /** Invalidates the readers of the old file, so that they do not report its damage again. */
    void markRepaired() {
        file.invalidateReaders();
        isDamaged = false;
    }
}
