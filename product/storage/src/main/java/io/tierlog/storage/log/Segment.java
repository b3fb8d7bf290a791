package io.tierlog.storage.log;

import io.tierlog.storage.LocalSegment;
import io.tierlog.storage.segment.SegmentFile;
import io.tierlog.storage.segment.SegmentSummary;
import java.nio.file.Path;

/** The in-memory state of one segment. Only an open segment has its index on the heap. */
final class Segment implements LocalSegment {
    final SegmentFile file;
    SegmentSummary summary;

    /** The batches whose write to the file has been submitted; the totals of all batches once the segment is closed. */
    SegmentSummary submitted;

    int pendingWriteCount;
    boolean isClosed;
    boolean isDamaged;

    /** Whether a truncation has cut or reopened the segment. Replay would write the removed bytes over bypassed batches. */
    boolean isTruncated;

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
}
