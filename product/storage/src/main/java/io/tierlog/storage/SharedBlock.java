package io.tierlog.storage;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.BatchBlock;

/**
 * A block that a leader has compressed for its segment file. A follower that stores it need not compress the same batches.
 *
 * @param block its stored bytes are on the heap, and are not released
 */
public record SharedBlock(long startOffset, BatchBlock block) {
    /** Returns a block that does not share the memory of {@code block}. */
    public static SharedBlock copyBlock(long startOffset, BatchBlock block) {
        return new SharedBlock(
                startOffset, block.withStored(Unpooled.wrappedBuffer(ByteBufUtil.getBytes(block.stored()))));
    }

    /** Returns the exclusive end offset. */
    public long getEndOffset() {
        return block.endOffset();
    }

    public int getStoredBytes() {
        return block.stored().readableBytes();
    }
}
