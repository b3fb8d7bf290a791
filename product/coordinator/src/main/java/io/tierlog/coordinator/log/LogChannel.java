package io.tierlog.coordinator.log;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.RemoteLog;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;

/**
 * The access to one partition of the offsets topic, from one load until the first failure or the end of the leader epoch.
 * After that, no callback runs. Owned by the shard.
 */
public final class LogChannel {
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    private final OffsetsLog log;
    private final OffsetsLog.Leadership leadership;
    private final EventLoop loop;
    private final Supplier<MetadataImage> imageSupplier;
    private final Consumer<Throwable> failureHandler;
    private long requestedSupersededOffset;
    private boolean closed;

    /** Creates the channel; {@code failureHandler} must close it. */
    public LogChannel(
            OffsetsLog log,
            OffsetsLog.Leadership leadership,
            EventLoop loop,
            Supplier<MetadataImage> imageSupplier,
            Consumer<Throwable> failureHandler) {
        this.log = log;
        this.leadership = leadership;
        this.loop = loop;
        this.imageSupplier = imageSupplier;
        this.failureHandler = failureHandler;
    }

    public void close() {
        closed = true;
    }

    /** Runs {@code task} unless the channel is closed. An exception fails the channel, since memory may differ from the log. */
    public void runTask(Runnable task) {
        try {
            if (!closed) {
                task.run();
            }
        } catch (RuntimeException e) {
            reportFailure(e);
        }
    }

    PartitionId getPartitionId() {
        return leadership.partitionId();
    }

    int getFeatureLevel() {
        return imageSupplier.get().featureLevel();
    }

    RemoteLog getRemoteLog() {
        return Objects.requireNonNull(imageSupplier.get().getPartition(leadership.partitionId()))
                .remoteLog();
    }

    void postTask(Runnable task) {
        loop.execute(() -> runTask(task));
    }

    void appendBatch(ByteBuffer batch, Consumer<Long> onCommitted) {
        awaitResult(log.appendBatch(leadership, batch), onCommitted);
    }

    void confirmHighWatermark(Consumer<Long> onConfirmed) {
        awaitResult(log.confirmHighWatermark(leadership), onConfirmed);
    }

    /** Completes {@code result} when the bucket has every committed record. A failure leaves the channel open. */
    void awaitUpload(CompletableFuture<Void> result) {
        forwardOutcome(log.awaitUpload(leadership), result);
    }

    /** Like {@link #awaitUpload} for {@link OffsetsLog#awaitRecordedCommit}. */
    void awaitRecordedCommit(CompletableFuture<Void> result) {
        forwardOutcome(log.awaitRecordedCommit(leadership), result);
    }

    boolean requiresRecordedCommits() {
        return imageSupplier.get().hasRemoteAckTopic();
    }

    private void forwardOutcome(CompletableFuture<?> operation, CompletableFuture<Void> result) {
        loop.handleCompletion(
                operation,
                _ -> runTask(() -> result.complete(null)),
                failure -> runTask(() -> result.completeExceptionally(
                        new RequestException(Errors.COORDINATOR_NOT_AVAILABLE, String.valueOf(failure.getMessage())))));
    }

    void readBatches(long offset, Consumer<ByteBuffer> onRead) {
        awaitResult(log.readBatches(leadership, offset), onRead);
    }

    /** Repeats the request until it succeeds, because full disks prevent the next checkpoint. */
    void supersedeRecords(long offset) {
        requestedSupersededOffset = offset;
        loop.handleCompletion(
                log.supersedeRecords(leadership, offset),
                _ -> {},
                _ -> loop.schedule(
                        RETRY_INTERVAL,
                        () -> runTask(() -> {
                            if (offset == requestedSupersededOffset) {
                                supersedeRecords(offset);
                            }
                        })));
    }

    /** Runs {@code onFinished} whatever the outcome. A failure leaves the channel open. */
    void deleteRecords(long offset, Runnable onFinished) {
        loop.handleCompletion(
                log.deleteRecords(leadership, offset), _ -> runTask(onFinished), _ -> runTask(onFinished));
    }

    <T> void awaitResult(CompletableFuture<T> future, Consumer<T> onSuccess) {
        loop.handleCompletion(future, value -> runTask(() -> onSuccess.accept(value)), this::reportFailure);
    }

    private void reportFailure(Throwable failure) {
        if (!closed) {
            failureHandler.accept(failure);
        }
    }
}
