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

    public ShardReads(PartitionLookup partitions, EventLoop loop, ByteBufAllocator allocator, FetchMemory memory) {
        this.partitions = partitions;
        this.loop = loop;
        this.buffers = new ResponseBuffers(memory, loop, allocator);
        this.coldReads = new PendingColdReads(loop);
    }

    public void onTick() {
        coldReads.onTick();
        buffers.onTick();
    }

    /** Callable from any thread; the result is used only on this shard. */
    SessionPartitionSet createPartitionSet(ReadClient client, Runnable changeListener) {
        return new SessionPartitionSet(partitions, loop, buffers, coldReads, client, changeListener);
    }
}
