package io.tierlog.tiering.tail;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.metadata.TailExtent;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectformat.TailBlock;
import io.tierlog.objectformat.TailSection;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A downloaded section whose checksum is verified. {@code content} is on the heap, and still compressed. */
record StoredSection(TailSection section, ByteBuf content) {
    private static final Logger LOG = LoggerFactory.getLogger(StoredSection.class);

    static StoredSection copySection(TailSection section, ByteBuf content) {
        return new StoredSection(section, Unpooled.wrappedBuffer(ByteBufUtil.getBytes(content)));
    }

    TailExtent getExtent() {
        return section.extent();
    }

    /** Returns the blocks, or none if they are invalid, which another download cannot change. */
    List<TailBlock.Batches> decodeBlocks(BlockCodec codec) {
        try {
            return section.decodeBlocks(content.slice(), codec);
        } catch (IOException e) {
            LOG.error("A tail object cannot be replayed: {}", e.getMessage());
            return List.of();
        }
    }
}
