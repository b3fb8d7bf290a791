package io.tierlog.storage.segment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.BatchBlock;
import io.tierlog.common.format.RecordBatches;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Compares the header of a leader's block with a follower's own batches, without decompressing the block. */
final class BlockMatcher implements ByteRanges.Visitor {
    private @Nullable ByteBuffer wrappedSource;
    private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
    private long endOffset;
    private long maxTimestamp = Long.MIN_VALUE;
    private long checksum;
    private int batchCount;

    private BlockMatcher(long startChecksum) {
        checksum = startChecksum;
    }

    /** Returns whether {@code block} describes the batches of {@code run}, which follow the segment checksum {@code startChecksum}. */
    static boolean matchesRun(BatchBlock block, SegmentWrite.Run run, long startChecksum) throws IOException {
        BlockMatcher matcher = new BlockMatcher(startChecksum);
        run.batches().visitRanges(matcher);
        return block.startChecksum() == startChecksum
                && block.endChecksum() == matcher.checksum
                && block.endOffset() == matcher.endOffset
                && block.maxTimestamp() == matcher.maxTimestamp
                && block.batchCount() == matcher.batchCount
                && block.sizeBytes() == run.sizeBytes();
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void visitRange(ByteBuffer source, int index, int length) {
        if (source != wrappedSource) {
            wrappedSource = source;
            buffer = Unpooled.wrappedBuffer(source.slice(0, source.limit()));
        }
        endOffset = RecordBatches.getEndOffset(buffer, index);
        maxTimestamp = Math.max(maxTimestamp, RecordBatches.getMaxTimestamp(buffer, index));
        checksum = RecordBatches.updateChecksum(checksum, buffer, index);
        batchCount++;
    }
}
