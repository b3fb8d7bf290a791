package io.tierlog.broker.fetch;

import io.netty.buffer.ByteBufAllocator;
import io.tierlog.broker.partition.PartitionLookup;
import io.tierlog.common.io.EventLoop;

/** The reads from one shard's partitions, by the sessions of all event loops. Owned by that shard's event loop. */
public final class ShardReads {
    private final PartitionLookup partitions;
    private final EventLoop loop;
    private final ResponseBuffers buffers;
    private final PendingColdReads coldReads;

    /** {@code coldResultBytes} is the memory, per tier, for the results of cold reads that await a fetch. */
    public ShardReads(
            PartitionLookup partitions,
            EventLoop loop,
            ByteBufAllocator allocator,
            FetchMemory memory,
            int coldResultBytes) {
        this.partitions = partitions;
        this.loop = loop;
        this.buffers = new ResponseBuffers(memory, loop, allocator);
        this.coldReads = new PendingColdReads(loop, coldResultBytes);
    }

    public void onTick() {
        coldReads.onTick();
        buffers.onTick();
    }

    /** Callable from any thread; the result is used only on this shard. */
    SessionPartitionSet createPartitionSet(String clientKey, Runnable changeListener) {
        return new SessionPartitionSet(partitions, loop, buffers, coldReads, clientKey, changeListener);
    }
}
