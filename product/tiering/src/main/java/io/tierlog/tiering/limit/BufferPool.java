package io.tierlog.tiering.limit;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.Iterator;

/**
 * Reuses the buffers that are too large for the allocator's own pools, where each allocation would cost a page fault per
 * 4 KiB. Thread-safe. The callers bound the bytes in use; idle buffers are freed to keep the total within the limit.
 */
public final class BufferPool {
    private static final int MIN_POOLED_BYTES = 1 << 20;

    private final ByteBufAllocator allocator;
    private final long limitBytes;
    private final ArrayDeque<ByteBuf> idleBuffers = new ArrayDeque<>();
    private long pooledBytes;

    public BufferPool(ByteBufAllocator allocator, long limitBytes) {
        this.allocator = allocator;
        this.limitBytes = limitBytes;
    }

    /** Returns the memory that a buffer of {@code sizeBytes} occupies, here or in the allocator: a power of two. */
    public static int computeCapacityBytes(int sizeBytes) {
        return sizeBytes <= 1 ? 1 : Integer.highestOneBit(sizeBytes - 1) << 1;
    }

    /** Returns an empty buffer with a capacity of at least {@code sizeBytes}, which the caller passes to {@link #releaseBuffer}. */
    public synchronized ByteBuf acquireBuffer(int sizeBytes) {
        int capacityBytes = computeCapacityBytes(sizeBytes);
        if (capacityBytes >= MIN_POOLED_BYTES) {
            for (Iterator<ByteBuf> buffers = idleBuffers.descendingIterator(); buffers.hasNext(); ) {
                ByteBuf buffer = buffers.next();
                if (buffer.capacity() == capacityBytes) {
                    buffers.remove();
                    return buffer.clear();
                }
            }
            pooledBytes += capacityBytes;
            freeExcessBuffers();
        }
        return allocator.buffer(capacityBytes, capacityBytes);
    }

    public synchronized void releaseBuffer(ByteBuf buffer) {
        if (buffer.capacity() >= MIN_POOLED_BYTES) {
            idleBuffers.addLast(buffer);
            freeExcessBuffers();
        } else {
            buffer.release();
        }
    }

    private void freeExcessBuffers() {
        while (pooledBytes > limitBytes && !idleBuffers.isEmpty()) {
            ByteBuf buffer = idleBuffers.removeFirst();
            pooledBytes -= buffer.capacity();
            buffer.release();
        }
    }
}
