package io.tierlog.tiering.read;

import io.netty.buffer.ByteBuf;

/** The bytes of one downloaded chunk. They never change, so several threads may read them by index. */
sealed interface ChunkBytes {
    ByteBuf buffer();

    /** The bytes as the object has them. Their checksum is verified, and the batches in them are not. */
    record Stored(ByteBuf buffer) implements ChunkBytes {}

    /** The verified batches, which a chunk keeps once a read has taken only some of them. */
    record Decoded(ByteBuf buffer) implements ChunkBytes {}

    /** Returns the size of the buffer, rounded up to the allocator's size class. */
    default int getAllocatedBytes() {
        return buffer().writerIndex() + buffer().maxFastWritableBytes();
    }
}
