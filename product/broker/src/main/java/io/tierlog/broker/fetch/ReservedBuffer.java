package io.tierlog.broker.fetch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;

/** Record batches whose last release, on any thread, returns their reservation to its pool. */
final class ReservedBuffer extends CompositeByteBuf {
    private final MemoryPool pool;
    private final int reservedBytes;

    /** Takes over {@code batches} and {@code reservedBytes} of {@code pool}. */
    ReservedBuffer(ByteBuf batches, MemoryPool pool, int reservedBytes) {
        super(batches.alloc(), batches.isDirect(), 1);
        this.pool = pool;
        this.reservedBytes = reservedBytes;
        addComponent(true, batches);
    }

    @Override
    protected void deallocate() {
        super.deallocate();
        pool.releaseBytes(reservedBytes);
    }
}
