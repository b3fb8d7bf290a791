package io.tierlog.server.produce;

import io.netty.buffer.ByteBuf;
import io.tierlog.broker.LogService;
import io.tierlog.broker.write.AppendCallback;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.coordinator.participant.TransactionalWrite;
import io.tierlog.tiering.schedule.FairAdmission;
import io.tierlog.tiering.schedule.UploadGate;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes the batches of one event loop's Produce requests to the shards of their partitions. Owned by that loop. */
public final class BatchAppender {
    /** Has the contract of {@link LogService#appendBatch}. */
    public interface Target {
        CompletableFuture<Void> appendBatch(
                PartitionId partitionId,
                int leaderEpoch,
                ByteBuf records,
                boolean waitForIsr,
                int timeoutMs,
                @Nullable TransactionalWrite transaction,
                AppendCallback callback);
    }

    private final Target target;
    private final int shardCount;
    private final @Nullable UploadGate uploadGate;
    private final Consumer<Throwable> fatalErrorHandler;

    /** {@code uploadGate} is null on a node that uploads nothing. */
    public BatchAppender(
            Target target, int shardCount, @Nullable UploadGate uploadGate, Consumer<Throwable> fatalErrorHandler) {
        this.target = target;
        this.shardCount = shardCount;
        this.uploadGate = uploadGate;
        this.fatalErrorHandler = fatalErrorHandler;
    }

    /** Returns the result of {@link UploadGate#requestAdmission}. */
    FairAdmission.@Nullable Ticket requestAdmission(Object clientKey, int sizeBytes) {
        return uploadGate == null ? null : uploadGate.requestAdmission(clientKey, sizeBytes);
    }

    int getShardIndex(PartitionId partitionId) {
        return partitionId.getShardIndex(shardCount);
    }

    /** Returns the result of {@link LogService#appendBatch}. */
    @Nullable
    CompletableFuture<Void> appendBatch(
            PartitionId partitionId,
            ByteBuf records,
            boolean waitsForIsr,
            int timeoutMs,
            @Nullable TransactionalWrite transaction,
            PartitionAppend append) {
        try {
            return target.appendBatch(
                    partitionId, LogPosition.NO_EPOCH, records, waitsForIsr, timeoutMs, transaction, append);
        } catch (RuntimeException | Error e) {
            // The log may be half changed, and Netty would only log an exception in a channel handler.
            fatalErrorHandler.accept(e);
            return null;
        }
    }
}
