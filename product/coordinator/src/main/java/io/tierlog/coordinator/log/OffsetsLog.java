package io.tierlog.coordinator.log;

import io.tierlog.common.PartitionId;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/** The replicated log of the offsets topic. Called on one shard; the futures complete on any thread. */
public interface OffsetsLog {
    /** One partition in one leader epoch. Every operation fails once the epoch has ended. */
    record Leadership(PartitionId partitionId, int leaderEpoch) {}

    /**
     * Appends one record batch, after all earlier ones, and returns its base offset when it is committed. After a failure
     * the batch may still be committed.
     */
    CompletableFuture<Long> appendBatch(Leadership leadership, ByteBuffer batch);

    /** Returns the high watermark, and proves that the leader epoch was current at some time after the call. */
    CompletableFuture<Long> confirmHighWatermark(Leadership leadership);

    /** Returns whole, verified batches from {@code offset} on; none if they are not available yet. */
    CompletableFuture<ByteBuffer> readBatches(Leadership leadership, long offset);

    /** Records that a committed checkpoint starts at {@code offset}, so that loads start there and replicas evict what precedes it. Old disks that lack the checkpoint then cause a gap. */
    CompletableFuture<?> supersedeRecords(Leadership leadership, long offset);

    /** Raises the log start offset to {@code offset}, and returns the new log start offset. */
    CompletableFuture<Long> deleteRecords(Leadership leadership, long offset);

    /** Completes when the bucket has every record that was committed before the call. */
    CompletableFuture<?> awaitUpload(Leadership leadership);

    /**
     * Like {@link #awaitUpload}. If the upload is late and any topic lacks {@code remote.ack.enable}, the high watermark in the metadata
     * log suffices: old disks then cannot lose the records without a gap.
     */
    CompletableFuture<?> awaitRecordedCommit(Leadership leadership);
}
