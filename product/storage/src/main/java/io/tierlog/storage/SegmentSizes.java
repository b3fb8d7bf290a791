package io.tierlog.storage;

/** Sizes that are derived from the segments of a log, without reading them. */
public final class SegmentSizes {
    private SegmentSizes() {}

    /** Returns the bytes of the batches from {@code offset} on. The segment that holds it is counted in proportion to its offsets. */
    public static long estimateBytesFrom(LocalLog log, long offset) {
        long sizeBytes = 0;
        for (LocalSegment segment : log.getSegments().reversed()) {
            long offsetCount = segment.getEndOffset() - Math.max(segment.getStartOffset(), offset);
            if (offsetCount <= 0) {
                break;
            }
            sizeBytes += (long) ((double) segment.getSizeBytes()
                    * offsetCount
                    / (segment.getEndOffset() - segment.getStartOffset()));
        }
        return sizeBytes;
    }
}
