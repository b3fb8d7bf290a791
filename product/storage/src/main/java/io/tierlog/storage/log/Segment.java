package io.tierlog.storage.log;

import io.tierlog.storage.LocalSegment;
import io.tierlog.storage.segment.SegmentFile;
import io.tierlog.storage.segment.SegmentSummary;
import java.nio.file.Path;

/** The in-memory state of one segment. Only an open segment has its index on the heap. */
final class Segment implements LocalSegment {
    private final SegmentFile file;
    private SegmentSummary summary;

    /** The batches whose write to the file has been submitted; the totals of all batches once the segment is closed. */
    private SegmentSummary submitted;

    private int pendingWriteCount;
    private boolean isClosed;
    private boolean isDamaged;
    private boolean isTruncated;

    /** Creates a segment whose file holds all batches of {@code summary}. */
    Segment(SegmentFile file, SegmentSummary summary, boolean isClosed) {
        this.file = file;
        this.summary = summary;
        this.submitted = isClosed ? summary : summary.createView();
        this.isClosed = isClosed;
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

    boolean hasPendingWrites() {
        return pendingWriteCount > 0;
    }

    void markAllSubmitted() {
        submitted = summary.createView();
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
        summary = summary.copyTotals();
        submitted = summary;
    }

    /** Makes this the open segment, with only the batches of {@code retained}. */
    void truncateTo(SegmentSummary retained) {
        file.invalidateReaders();
        summary = retained;
        markAllSubmitted();
        isClosed = false;
        isTruncated = true;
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
