package io.tierlog.broker.write;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.broker.partition.ServedPartition;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;
import io.tierlog.storage.AppendedBatch;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.TailRange;
import io.tierlog.storage.batch.BatchComparison;
import io.tierlog.tiering.PartitionTiering;
import io.tierlog.tiering.read.ColdReadResult;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;

/**
 * Compares a batch with the one in the log that has its sequences, because KafkaJS gives the sequences of a failed send to other
 * records. Owned by the shard's event loop.
 */
final class RetryCheck {
    private static final String CLIENT_KEY = "retried-batches";
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);

    private final EventLoop loop;
    private final ServedPartition partition;
    private final LocalLog log;
    private final PartitionTiering tiering;
    private final AppendQueue appendQueue;

    RetryCheck(
            EventLoop loop,
            ServedPartition partition,
            LocalLog log,
            PartitionTiering tiering,
            AppendQueue appendQueue) {
        this.loop = loop;
        this.partition = partition;
        this.log = log;
        this.tiering = tiering;
        this.appendQueue = appendQueue;
    }

    /** Returns true if {@code operation} has the records of {@code original}. Otherwise it fails, or is submitted again later. */
    boolean confirmRetry(AppendOperation operation, AppendedBatch original) {
        if (operation.getConfirmedOriginalOffset() == original.baseOffset()
                || matchesCachedBytes(operation.getBatch(), original)) {
            return true;
        }
        if (original.endOffset() > log.getHighWatermark()) {
            failComparison(operation, original, "it is not committed yet");
        } else if (original.baseOffset() < partition.getRemoteLog().logStartOffset()) {
            completeComparison(operation, original, matchesTimestamp(operation.getBatch(), original));
        } else {
            CompletableFuture<ColdReadResult> read = tiering.readBatches(
                    original.baseOffset(), original.endOffset(), operation.getSizeBytes(), false, CLIENT_KEY);
            Timer timer = loop.schedule(READ_TIMEOUT, () -> read.cancel(false));
            loop.handleCompletion(
                    read,
                    result -> {
                        timer.cancel();
                        compareRecords(operation, original, result);
                    },
                    failure -> {
                        timer.cancel();
                        failComparison(operation, original, failure.toString());
                    });
        }
        return false;
    }

    private boolean matchesCachedBytes(ByteBuf batch, AppendedBatch original) {
        TailRange range = original.baseOffset() < log.getStartOffset()
                ? null
                : log.findTailRange(original.baseOffset(), original.endOffset(), batch.readableBytes());
        if (range == null || range.getSizeBytes() != batch.readableBytes()) {
            return false;
        }
        ByteBuf cached = Unpooled.wrappedBuffer(new byte[range.getSizeBytes()]).clear();
        range.copyTo(cached);
        return BatchComparison.haveSameRecordBytes(batch, cached);
    }

    private void compareRecords(AppendOperation operation, AppendedBatch original, ColdReadResult result) {
        ByteBuf batch = operation.getBatch();
        ByteBuf stored = result.getBatches();
        boolean isComplete = stored.isReadable()
                && RecordBatches.getBaseOffset(stored, stored.readerIndex()) == original.baseOffset()
                && RecordBatches.getRecordCount(stored, stored.readerIndex())
                        == original.endOffset() - original.baseOffset();
        loop.handleCompletion(
                appendQueue
                        .getComparisonWorker()
                        .submit(() -> isComplete
                                ? BatchComparison.haveSameRecords(batch, stored)
                                : matchesTimestamp(batch, original)),
                isRetry -> {
                    result.discardBatches();
                    completeComparison(operation, original, isRetry);
                },
                failure -> {
                    result.discardBatches();
                    failComparison(operation, original, failure.toString());
                });
    }

    /** The only evidence once a deletion or a compaction has removed records of the original. A log append time is none. */
    private static boolean matchesTimestamp(ByteBuf batch, AppendedBatch original) {
        return RecordBatches.hasLogAppendTime(batch, batch.readerIndex())
                || RecordBatches.getMaxTimestamp(batch, batch.readerIndex()) == original.maxTimestamp();
    }

    private void completeComparison(AppendOperation operation, AppendedBatch original, boolean isRetry) {
        if (isRetry) {
            operation.setConfirmedOriginalOffset(original.baseOffset());
            appendQueue.submitOperation(operation);
        } else {
            operation.failAppend(new RequestException(
                    Errors.OUT_OF_ORDER_SEQUENCE_NUMBER,
                    "The batch at offset=%d of %s has the same sequences, but other records; create a new producer"
                            .formatted(original.baseOffset(), partition)));
        }
    }

    private void failComparison(AppendOperation operation, AppendedBatch original, String cause) {
        operation.failAppend(new RequestException(
                Errors.REQUEST_TIMED_OUT,
                "Cannot compare the batch with its original at offset=%d of %s: %s"
                        .formatted(original.baseOffset(), partition, cause)));
    }
}
