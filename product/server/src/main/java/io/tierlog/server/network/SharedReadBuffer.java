package io.tierlog.server.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import org.jspecify.annotations.Nullable;

/**
 * The buffer into which all connections of one shard read, so that an idle connection holds no memory and a small
 * request needs no allocation. It relies on a readiness-based transport, which finishes one read before it starts another.
 */
final class SharedReadBuffer {
    private static final int CAPACITY_BYTES = 256 << 10;
    private static final int MIN_READ_BYTES = 64 << 10;

    private final ByteBufAllocator allocator;
    private @Nullable ByteBuf buffer;

    SharedReadBuffer(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    /** Returns a new reference to the buffer, positioned after every slice that is still in use. */
    ByteBuf acquire() {
        if (buffer != null && buffer.refCnt() == 1) {
            return buffer.clear().retain();
        }
        if (buffer == null || buffer.writableBytes() < MIN_READ_BYTES) {
            release();
            buffer = allocator.directBuffer(CAPACITY_BYTES, CAPACITY_BYTES);
        }
        return buffer.readerIndex(buffer.writerIndex()).retain();
    }

    void release() {
        if (buffer != null) {
            buffer.release();
            buffer = null;
        }
    }
}
