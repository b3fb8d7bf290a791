package io.tierlog.storage;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.PartitionId;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The replica logs of one shard, with their shared WAL and tail cache. Owned by the shard's event loop. */
public interface LogStore {
    /** Returns the existing logs in partition order. */
    List<LocalLog> getLogs();

    boolean hasLog(PartitionId partitionId);

    /** Returns the log of a partition, and creates an empty one if none exists. This costs no disk call and no sync. */
    LocalLog openLog(PartitionId partitionId);

    /**
     * Returns whether batches of {@code sizeBytes} in all fit into the tail cache and the WAL now. An append requires it;
     * the other changes of a log do not. {@code sizeBytes} is at most twice {@link StorageConfig#getMaxAppendBytes}.
     */
    boolean hasAppendCapacity(int sizeBytes);

    /** Returns the largest size that {@link #hasAppendCapacity} accepts. */
    int getAppendLimitBytes();

    /** Runs {@code task} once, when space has been freed after {@link #hasAppendCapacity} returned false. */
    void runWhenSpaceIsFreed(Runnable task);

    /**
     * Sets the minimum time between the starts of two WAL writes. With 0, a write starts at the end of the loop iteration
     * or as soon as the previous one has completed.
     */
    void setSyncIntervalNanos(long intervalNanos);

    /** Syncs what has been appended without waiting for that interval. */
    void expediteSync();

    /** Sets the cluster time, by which idle producers expire. */
    void setClusterTimeMs(long clusterTimeMs);

    /** Sets the time that new batches get in the producer state, if it is above the cluster time. */
    void setEstimatedTimeMs(long timeMs);

    /**
     * Sets the lowest producer id that cannot have written to a deleted topic. A producer below it may continue its sequence in a
     * log that has no state for it.
     */
    void setFirstTrackedProducerId(long producerId);

    /** Notes that a validated batch was not appended, so that no later batch of its producer counts as the next one. */
    void recordRefusedBatch(PartitionId partitionId, ByteBuf batch);

    /** Writes a checkpoint of everything appended so far, which shortens the next start-up. */
    CompletableFuture<Void> writeCheckpoint();

    /** Completes once no file of this shard holds a record of a segment that was removed before the call. */
    CompletableFuture<Void> eraseRemovedRecords();
}
