package io.tierlog.broker.write;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.broker.partition.ServedPartition;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.common.io.Timer;
import io.tierlog.common.io.Worker;
import io.tierlog.storage.AppendedBatch;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.TailRange;
import io.tierlog.storage.batch.BatchComparison;
import io.tierlog.tiering.PartitionTiering;
import io.tierlog.tiering.read.ColdReadRequest;
import io.tierlog.tiering.read.ColdReadResult;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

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
    private final Worker worker;

    RetryCheck(EventLoop loop, ServedPartition partition, LocalLog log, PartitionTiering tiering, Worker worker) {
        this.loop = loop;
        this.partition = partition;
        this.log = log;
        this.tiering = tiering;
        this.worker = worker;
    }

    /** Completes with whether {@code batch} has the records of {@code original}, or fails if that is unknown now. */
    CompletableFuture<Boolean> compareWithLog(ByteBuf batch, AppendedBatch original) {
        if (original.endOffset() > log.getHighWatermark()) {
            return CompletableFuture.failedFuture(new IOException("it is not committed yet"));
        }
        if (original.baseOffset() < partition.getRemoteLog().logStartOffset()) {
            return CompletableFuture.completedFuture(matchesTimestamp(batch, original));
        }
        CompletableFuture<ColdReadResult> read = tiering.readBatches(new ColdReadRequest(
                original.baseOffset(),
                original.endOffset(),
                batch.readableBytes(),
                /* readCommitted= */ false,
                CLIENT_KEY));
        Timer timer = loop.schedule(READ_TIMEOUT, () -> read.cancel(false));
        return Futures.completeOn(loop, read)
                .whenComplete((_, _) -> timer.cancel())
                .thenCompose(result -> Futures.completeOn(
                                loop, worker.submit(() -> compareRecords(batch, original, result.getBatches())))
                        .whenComplete((_, _) -> result.discardBatches()));
    }

    boolean matchesCachedBytes(ByteBuf batch, AppendedBatch original) {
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

    private static boolean compareRecords(ByteBuf batch, AppendedBatch original, ByteBuf stored) throws IOException {
        // Compaction removes records, and extends a batch over the offsets of removed ones.
        boolean isComplete = stored.isReadable()
                && RecordBatches.getEndOffset(stored, stored.readerIndex()) == original.endOffset()
                && RecordBatches.getBaseOffset(stored, stored.readerIndex()) == original.baseOffset()
                && RecordBatches.getRecordCount(stored, stored.readerIndex())
                        == original.endOffset() - original.baseOffset();
        return isComplete ? BatchComparison.haveSameRecords(batch, stored) : matchesTimestamp(batch, original);
    }

    /** The only evidence once a deletion or a compaction has removed records of the original. A log append time is none. */
    private static boolean matchesTimestamp(ByteBuf batch, AppendedBatch original) {
        return RecordBatches.hasLogAppendTime(batch, batch.readerIndex())
                || RecordBatches.getMaxTimestamp(batch, batch.readerIndex()) == original.maxTimestamp();
    }
}
