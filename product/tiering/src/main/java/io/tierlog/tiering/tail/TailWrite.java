package io.tierlog.tiering.tail;

import io.netty.buffer.ByteBuf;
import io.tierlog.metadata.TailExtent;
import io.tierlog.objectformat.TailBlock;
import io.tierlog.tiering.tail.TailCollection.CollectedBlock;
import java.util.List;
import java.util.Map;

/**
 * An unconfirmed key of a stream.
 *
 * @param content the object, which every attempt sends
 * @param blocksByShard the blocks that no earlier key has, whose buffers are released
 * @param repeatableBlocks those blocks with retained buffers, or none if no later object can repeat them
 * @param extents the result of {@link StreamContents#addObject}
 */
record TailWrite(
        StreamContents stream,
        String key,
        ByteBuf content,
        Map<ShardTail, List<CollectedBlock>> blocksByShard,
        List<TailBlock> repeatableBlocks,
        List<TailExtent> extents,
        boolean isBase,
        long startNanos) {
    void releaseBuffers() {
        content.release();
        repeatableBlocks.forEach(block -> block.encoded().release());
    }
}
