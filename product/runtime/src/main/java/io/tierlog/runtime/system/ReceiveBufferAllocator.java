package io.tierlog.runtime.system;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import org.jspecify.annotations.Nullable;

/** Supplies the read buffers of one channel, and lets its handler direct the next reads into a buffer of its own. */
final class ReceiveBufferAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
    /** The largest size that the pooled allocator serves from a thread's cache. */
    private static final int READ_BUFFER_BYTES = 32 << 10;

    private @Nullable ByteBuf target;

    /** Makes the channel read into the writable bytes of {@code target}, or into new buffers if it is null. */
    void setTarget(@Nullable ByteBuf target) {
        this.target = target;
    }

    @Override
    public RecvByteBufAllocator.ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
            @Override
            public ByteBuf allocate(ByteBufAllocator allocator) {
                return target != null ? target.retain() : allocator.ioBuffer(READ_BUFFER_BYTES);
            }

            @Override
            public int guess() {
                return READ_BUFFER_BYTES;
            }
        };
    }
}
