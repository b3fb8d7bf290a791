package io.tierlog.common.format;

import io.netty.buffer.ByteBuf;

/** Accumulates the fields of a {@link BatchBlock} header over consecutive batches. Not thread-safe. */
public final class BatchTotals {
    private final long startChecksum;
    private long endChecksum;
    private long endOffset;
    private long maxTimestamp = Long.MIN_VALUE;
    private int batchCount;

    /** {@code startChecksum} is the segment checksum before the first batch. */
    public BatchTotals(long startChecksum) {
        this.startChecksum = startChecksum;
        this.endChecksum = startChecksum;
    }

    public void addBatch(ByteBuf batches, int index) {
        endOffset = RecordBatches.getEndOffset(batches, index);
        maxTimestamp = Math.max(maxTimestamp, RecordBatches.getMaxTimestamp(batches, index));
        endChecksum = RecordBatches.updateChecksum(endChecksum, batches, index);
        batchCount++;
    }

    /** Returns whether the header of {@code block} describes the added batches, which have {@code sizeBytes}. */
    public boolean matchesBlock(BatchBlock block, long sizeBytes) {
        return block.startChecksum() == startChecksum
                && block.endChecksum() == endChecksum
                && block.endOffset() == endOffset
                && block.maxTimestamp() == maxTimestamp
                && block.batchCount() == batchCount
                && block.sizeBytes() == sizeBytes;
    }

    BatchBlock createBlock(int sizeBytes, ByteBuf stored) {
        return new BatchBlock(
                endOffset,
                maxTimestamp,
                startChecksum,
                endChecksum,
                batchCount,
                sizeBytes,
                Checksums.computeCrc32c(stored.nioBuffer()),
                stored);
    }
}
