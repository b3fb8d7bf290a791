package io.tierlog.broker.write;

import io.netty.buffer.ByteBuf;
import io.tierlog.broker.routing.ShardLink;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.WindowLimit;
import io.tierlog.coordinator.participant.TransactionalWrite;
import io.tierlog.replication.protocol.TickQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One batch on its way from the calling shard to the partition's leader, and its outcome on the way back. One shard at a
 * time owns it; it is its own task in both directions, so that a batch costs a single allocation.
 */
public final class AppendOperation implements Runnable, ValidationScheduler.Task, OffsetWaiters.Callback {
    private final ShardLink<AppendQueue> link;
    private final PartitionId partitionId;
    private final int leaderEpoch;
    private final boolean waitForIsr;
    private final boolean useLogAppendTime;
    private final boolean isExpedited;
    private final int timeoutMs;
    private final @Nullable TransactionalWrite transaction;
    private final int sizeBytes;
    private final AppendCallback callback;
    private final WindowLimit windowLimit;
    private @Nullable ByteBuf batch;
    private long baseOffset;
    private long endOffset;
    private long maxTimestamp;
    private long logStartOffset;
    private int throttleTimeMs;
    private int waitedTicks;
    private boolean uploadRequired;
    private boolean isImport;
    private long confirmedOriginalOffset = -1;
    private @Nullable RequestException failure;
    private StageSampler.@Nullable Sample sample;

    public AppendOperation(
            ShardLink<AppendQueue> link,
            PartitionId partitionId,
            int leaderEpoch,
            ByteBuf batch,
            boolean waitForIsr,
            boolean useLogAppendTime,
            int timeoutMs,
            @Nullable TransactionalWrite transaction,
            AppendCallback callback) {
        this.link = link;
        this.partitionId = partitionId;
        this.leaderEpoch = leaderEpoch;
        this.batch = batch;
        this.waitForIsr = waitForIsr;
        this.useLogAppendTime = useLogAppendTime;
        this.timeoutMs = timeoutMs;
        this.transaction = transaction;
        this.sizeBytes = batch.readableBytes();
        this.isExpedited = callback.isRoundTripBound();
        this.callback = callback;
        this.windowLimit = callback.getWindowLimit();
    }

    @Override
    public void replaceBatch(ByteBuf copy) {
        releaseBatch();
        batch = copy;
    }

    @Override
    public void onValidated() {
        link.requests().postTask(this);
    }

    @Override
    public void onRefused(RequestException refusal) {
        releaseBatch();
        callback.onFailed(refusal);
    }

    @Override
    public void run() {
        if (batch != null) {
            link.owner().submitOperation(this);
        } else if (failure != null) {
            callback.onFailed(failure);
        } else {
            callback.onAppended(baseOffset, useLogAppendTime ? maxTimestamp : -1, logStartOffset, throttleTimeMs);
        }
    }

    PartitionId getPartitionId() {
        return partitionId;
    }

    int getLeaderEpoch() {
        return leaderEpoch;
    }

    @Override
    public ByteBuf getBatch() {
        return Objects.requireNonNull(batch);
    }

    WindowLimit getWindowLimit() {
        return windowLimit;
    }

    boolean waitsForIsr() {
        return waitForIsr;
    }

    /** Makes the acknowledgement wait for the bucket, whatever the topic's setting. */
    void requireUpload() {
        uploadRequired = true;
    }

    /** Declares that the buffer has consecutive batches of a link, with their final offsets. */
    public AppendOperation markImport() {
        isImport = true;
        return this;
    }

    boolean isImport() {
        return isImport;
    }

    boolean isUploadRequired() {
        return uploadRequired;
    }

    boolean isExpedited() {
        return isExpedited;
    }

    int getSizeBytes() {
        return sizeBytes;
    }

    @Nullable
    TransactionalWrite getTransaction() {
        return transaction;
    }

    int getTimeoutMs() {
        return timeoutMs;
    }

    /** Returns the offset of the batch in the log that is known to have the same records, or -1. */
    long getConfirmedOriginalOffset() {
        return confirmedOriginalOffset;
    }

    void setConfirmedOriginalOffset(long offset) {
        confirmedOriginalOffset = offset;
    }

    long getEndOffset() {
        return endOffset;
    }

    /** Records where the batch is in the log, and releases its bytes. */
    void setAppended(long batchBaseOffset, long batchEndOffset, long batchMaxTimestamp, int delayMs) {
        baseOffset = batchBaseOffset;
        endOffset = batchEndOffset;
        maxTimestamp = batchMaxTimestamp;
        throttleTimeMs = delayMs;
        releaseBatch();
    }

    /** Makes {@code refusal} the answer once the wait has succeeded, and releases the batch. */
    void setDeferredRefusal(RequestException refusal) {
        releaseBatch();
        failure = refusal;
    }

    /** Times the stages of this batch with {@code newSample}, unless that is null. */
    public AppendOperation withSample(StageSampler.@Nullable Sample newSample) {
        sample = newSample;
        return this;
    }

    /** Returns null unless the stages of this batch are timed. */
    StageSampler.@Nullable Sample getSample() {
        return sample;
    }

    void setLogStartOffset(long offset) {
        logStartOffset = offset;
    }

    @Override
    public void onReached() {
        link.responses().postTask(this);
    }

    @Override
    public void onFailed(RequestException cause) {
        failAppend(cause);
    }

    void failAppend(RequestException cause) {
        if (batch != null) {
            link.owner().recordRefusal(this);
        }
        releaseBatch();
        failure = cause;
        link.responses().postTask(this);
    }

    /** Counts one tick for each operation of {@code queue}, and removes and fails those whose timeout has passed. */
    static void expireOperations(ArrayDeque<AppendOperation> queue) {
        List<AppendOperation> expired = new ArrayList<>();
        queue.removeIf(operation ->
                operation.waitedTicks++ * TickQueue.TICK_INTERVAL.toMillis() >= Math.max(operation.timeoutMs, 1)
                        && expired.add(operation));
        for (AppendOperation operation : expired) {
            operation.failAppend(new RequestException(
                    Errors.REQUEST_TIMED_OUT,
                    "The batch for partition=%s was not appended within timeoutMs=%d"
                            .formatted(operation.partitionId, operation.timeoutMs)));
        }
    }

    void releaseBatch() {
        if (batch != null) {
            batch.release();
            batch = null;
        }
    }
}
