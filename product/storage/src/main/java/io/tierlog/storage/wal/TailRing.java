package io.tierlog.storage.wal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.Disk;
import io.tierlog.storage.StorageConfig;
import io.tierlog.storage.segment.ByteRanges;
import java.nio.ByteBuffer;

/**
 * The most recent bytes of one shard's WAL, in memory: both the buffer of WAL writes and the tail cache. The byte at WAL
 * position {@code p} has the index {@code p % capacity}. A record that crosses the end also continues in an overflow area
 * after it, so that every record can be read as one contiguous range. Only the shard's event loop writes.
 */
public final class TailRing {
    private final int capacityBytes;
    private final ByteBuffer memory;
    private final ByteBuf buffer;

    public TailRing(Disk disk, StorageConfig config) {
        capacityBytes = config.wal().tailCacheBytes();
        memory = disk.allocateAlignedBuffer(capacityBytes + config.getMaxAppendBytes() + Disk.BLOCK_SIZE);
        buffer = Unpooled.wrappedBuffer(memory);
    }

    public int getCapacityBytes() {
        return capacityBytes;
    }

    public int getIndex(long position) {
        return (int) (position % capacityBytes);
    }

    /** Returns the view for the event loop. */
    public ByteBuf getBuffer() {
        return buffer;
    }

    /** Returns the batches at {@code positions}, which any thread may read until the ring overwrites them. */
    public ByteRanges getBatches(long[] positions) {
        return visitor -> {
            for (long position : positions) {
                int index = getIndex(position);
                visitor.visitRange(memory, index, RecordBatches.getSizeBytes(buffer, index));
            }
        };
    }

    /** Returns a view of at most {@code maxBytes} from {@code position} on, which stops at the end of the ring. */
    ByteBuffer sliceBytes(long position, long maxBytes) {
        int index = getIndex(position);
        return memory.slice(index, (int) Math.min(maxBytes, capacityBytes - index));
    }

    /** After a contiguous write, copies the part that lies in the overflow area to the start of the ring. */
    void wrapRecord(int index, int length) {
        if (index + length > capacityBytes) {
            memory.put(0, memory, capacityBytes, index + length - capacityBytes);
        }
    }

    /** Before a contiguous read, copies the part that lies at the start of the ring to the overflow area. */
    void unwrapRecord(int index, int length) {
        if (index + length > capacityBytes) {
            memory.put(capacityBytes, memory, 0, index + length - capacityBytes);
        }
    }
}
