package io.tierlog.broker.write;

import io.tierlog.replication.protocol.TickQueue;

/** What the {@link OffsetWaiters} of one shard's partitions share: their ticks and their memory. Owned by the shard's event loop. */
public final class ShardWaits {
    private final TickQueue ticks = new TickQueue();
    private long storeWaitingBytes;

    /** Returns the bytes of the requests that wait for the bucket. */
    long getStoreWaitingBytes() {
        return storeWaitingBytes;
    }

    void addStoreWaitingBytes(long changeBytes) {
        storeWaitingBytes += changeBytes;
    }

    /** Runs {@code task} once, at the next tick. */
    void requestTick(Runnable task) {
        ticks.addTask(task);
    }

    void onTick() {
        ticks.runTasks();
    }
}
