package io.tierlog.storage.segment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.BatchBlock;
import io.tierlog.common.format.BatchTotals;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Compares the header of a leader's block with a follower's own batches, without decompressing the block. */
final class BlockMatcher implements ByteRanges.Visitor {
    private final BatchTotals totals;
    private @Nullable ByteBuffer wrappedSource;
    private ByteBuf buffer = Unpooled.EMPTY_BUFFER;

    private BlockMatcher(long startChecksum) {
        totals = new BatchTotals(startChecksum);
    }

    /** Returns whether {@code block} describes the batches of {@code run}, which follow the segment checksum {@code startChecksum}. */
    static boolean matchesRun(BatchBlock block, SegmentWrite.Run run, long startChecksum) throws IOException {
        BlockMatcher matcher = new BlockMatcher(startChecksum);
        run.batches().visitRanges(matcher);
        return matcher.totals.matchesBlock(block, run.sizeBytes());
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void visitRange(ByteBuffer source, int index, int length) {
        if (source != wrappedSource) {
            wrappedSource = source;
            buffer = Unpooled.wrappedBuffer(source.slice(0, source.limit()));
        }
        totals.addBatch(buffer, index);
    }
}
