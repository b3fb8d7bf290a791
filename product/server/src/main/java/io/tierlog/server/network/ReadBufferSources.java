package io.tierlog.server.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Creates the allocators that choose the buffer of each socket read of a client connection. */
@SuppressWarnings("deprecation") // Netty's allocators still return the deprecated Handle.
final class ReadBufferSources {
    private static final int MAX_READS_PER_ITERATION = 8;

    private ReadBufferSources() {}

    /** Reads into the buffers of {@code acquireBuffer}. Netty reads again only after a read that filled its buffer. */
    static RecvByteBufAllocator createForPlaintext(Supplier<ByteBuf> acquireBuffer) {
        return new DefaultMaxMessagesRecvByteBufAllocator(MAX_READS_PER_ITERATION) {
            @Override
            public ExtendedHandle newHandle() {
                return new MaxMessageHandle() {
                    @Override
                    public ByteBuf allocate(ByteBufAllocator allocator) {
                        return acquireBuffer.get();
                    }

                    @Override
                    public int guess() {
                        return FrameReader.SMALL_FRAME_BYTES;
                    }
                };
            }
        };
    }

    /**
     * Sizes reads as Netty does by default, but keeps them small unless {@code hasBudget}: TLS decrypts all that was read,
     * and a frame that then waits for admission holds it without a reservation.
     */
    static RecvByteBufAllocator createForTls(BooleanSupplier hasBudget) {
        return new AdaptiveRecvByteBufAllocator() {
            @Override
            public Handle newHandle() {
                return new LimitedHandle((ExtendedHandle) super.newHandle(), hasBudget);
            }
        }.maxMessagesPerRead(2 * MAX_READS_PER_ITERATION);
    }

    private static final class LimitedHandle extends RecvByteBufAllocator.DelegatingHandle
            implements RecvByteBufAllocator.ExtendedHandle {
        private final BooleanSupplier hasBudget;

        LimitedHandle(RecvByteBufAllocator.ExtendedHandle delegate, BooleanSupplier hasBudget) {
            super(delegate);
            this.hasBudget = hasBudget;
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
            return allocator.ioBuffer(
                    hasBudget.getAsBoolean() ? guess() : Math.min(guess(), FrameReader.SMALL_FRAME_BYTES));
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier maybeMoreData) {
            return ((RecvByteBufAllocator.ExtendedHandle) delegate()).continueReading(maybeMoreData);
        }
    }
}
