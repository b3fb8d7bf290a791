package io.tierlog.broker.write;

import io.netty.buffer.ByteBuf;
import io.tierlog.broker.partition.ServedPartition;
import io.tierlog.broker.routing.ShardLink;
import io.tierlog.broker.transaction.TransactionRouter;
import io.tierlog.common.LogPosition;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;
import io.tierlog.metadata.TopicRename;
import io.tierlog.replication.leader.PartitionLeader;
import io.tierlog.storage.AppendedBatch;
import io.tierlog.storage.LocalLog;
import io.tierlog.tiering.PartitionTiering;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;

/**
 * The write path of one partition in one leader epoch: it appends batches and acknowledges them. Owned by the shard's
 * event loop.
 */
public final class PartitionWriter implements PartitionTransactions.Writer {
    private static final int MIN_CONFIRMATION_TIMEOUT_MS = 1_000;
    private static final int MARKER_TIMEOUT_MS = 5_000;

    private final EventLoop loop;
    private final ServedPartition partition;
    private final LocalLog log;
    private final PartitionTiering tiering;
    private final PartitionLeader leader;
    private final AppendQueue appendQueue;
    private final WriteAdmission admission;
    private final PartitionTransactions transactions;
    private final PartitionDurability durability;
    private final RetryCheck retryCheck;
    private final long renameOffset;
    private final ShardLink<AppendQueue> localLink;

    public PartitionWriter(
            Clock clock,
            EventLoop loop,
            ServedPartition partition,
            LocalLog log,
            PartitionTiering tiering,
            PartitionLeader leader,
            TransactionRouter transactionRouter,
            AppendQueue appendQueue,
            PartitionDurability durability) {
        this.loop = loop;
        this.partition = partition;
        this.log = log;
        this.tiering = tiering;
        this.leader = leader;
        this.appendQueue = appendQueue;
        this.admission = new WriteAdmission(clock, partition, log, tiering, leader, appendQueue);
        this.localLink = ShardLink.connectLoops(loop, loop, appendQueue);
        this.transactions = new PartitionTransactions(clock, loop, partition, log, tiering, transactionRouter, this);
        this.durability = durability;
        this.renameOffset = findRenameOffset(partition);
        this.retryCheck = new RetryCheck(loop, partition, log, tiering, appendQueue.getComparisonWorker());
    }

    /** Returns the offset from which records were appended under the topic's current name. A rename ends the leader epoch. */
    private static long findRenameOffset(ServedPartition partition) {
        TopicRename rename = partition.getTopic().rename();
        int index = partition.getPartitionId().index();
        if (rename == null || index >= rename.firstLeaderEpochs().size()) {
            return 0;
        }
        return partition.getRecords().getEpochs().stream()
                .filter(start -> start.epoch() >= rename.firstLeaderEpochs().get(index))
                .findFirst()
                .orElseThrow()
                .startOffset();
    }

    public PartitionDurability getDurability() {
        return durability;
    }

    public PartitionTransactions getTransactions() {
        return transactions;
    }

    @Override
    public void appendMarker(ByteBuf marker, AppendCallback callback) {
        AppendOperation operation = new AppendOperation(
                localLink,
                log.getPartitionId(),
                LogPosition.NO_EPOCH,
                marker,
                true,
                false,
                MARKER_TIMEOUT_MS,
                null,
                callback);
        appendBatch(operation);
        awaitAcknowledgement(operation);
    }

    /** Appends the batch of {@code operation}, or finds its original if it is a retry; throws if it is refused. */
    void appendBatch(AppendOperation operation) {
        if (operation.waitsForIsr()) {
            admission.requireMinimumIsr();
        }
        ByteBuf batch = operation.getBatch();
        if (operation.isImport()) {
            importBatches(operation);
            return;
        }
        boolean isMarker = RecordBatches.isControlBatch(batch, batch.readerIndex());
        admission.requireWritableTopic(isMarker);
        if (!RecordBatches.isTransactional(batch, batch.readerIndex())) {
            transactions.checkPlainBatch(batch);
        } else if (!isMarker
                && !transactions.admitBatch(
                        batch,
                        operation.getTransaction(),
                        operation.waitsForIsr(),
                        () -> appendQueue.submitOperation(operation),
                        operation::failAppend)) {
            return;
        }
        if (!isMarker && operation.getTransaction() != null && transactions.hasRemoteAck(batch)) {
            operation.requireUpload();
        }
        AppendedBatch original;
        try {
            original = isMarker ? null : log.checkSequence(batch, renameOffset);
        } catch (RequestException refusal) {
            if (refusal.getError() != Errors.DUPLICATE_SEQUENCE_NUMBER) {
                throw refusal;
            }
            requireNoSegmentAboveGap();
            transactions.requireOriginalInTransaction(batch, log.getEndOffset());
            if (!waitsForBucket(operation)) {
                throw refusal;
            }
            // Clients take this error for an acknowledgement of the original, which is below the high watermark.
            operation.setDeferredRefusal(refusal);
            awaitOffset(operation, log.getHighWatermark());
            return;
        }
        if (original != null) {
            requireSurvivingOriginal(original);
            transactions.requireOriginalInTransaction(batch, original.baseOffset());
            if (operation.getConfirmedOriginalOffset() != original.baseOffset()
                    && !retryCheck.matchesCachedBytes(batch, original)) {
                confirmRetry(operation, original);
                return;
            }
            operation.setAppended(original.baseOffset(), original.endOffset(), original.maxTimestamp(), 0);
            return;
        }
        if (!isMarker && waitsForBucket(operation)) {
            durability.requireStoreCapacity();
        }
        int sizeBytes = batch.readableBytes();
        int delayMs = isMarker
                ? admission.admitMarker()
                : admission.admitBatch(sizeBytes, RecordBatches.getLastOffsetDelta(batch, batch.readerIndex()) + 1L);
        long baseOffset = log.getEndOffset();
        tiering.prepareAppend(sizeBytes);
        leader.appendBatch(batch);
        partition.countProducedBytes(sizeBytes);
        appendQueue.countAppend(sizeBytes, log.getEndOffset() - baseOffset);
        operation.setAppended(
                baseOffset, log.getEndOffset(), RecordBatches.getMaxTimestamp(batch, batch.readerIndex()), delayMs);
        StageSampler.Sample sample = operation.getSample();
        if (sample != null) {
            sample.onAppended();
            durability.awaitOffset(DurabilityLevel.COMMITTED, log.getEndOffset(), 0, operation.getTimeoutMs(), sample);
        }
    }

    private void importBatches(AppendOperation operation) {
        ByteBuf batches = operation.getBatch();
        long baseOffset = RecordBatches.getBaseOffset(batches, batches.readerIndex());
        if (!partition.getTopic().followsSource() || baseOffset != log.getEndOffset()) {
            throw new RequestException(
                    Errors.OFFSET_NOT_AVAILABLE,
                    "%s follows no link, or ends at offset=%d instead of %d"
                            .formatted(partition, log.getEndOffset(), baseOffset));
        }
        if (waitsForBucket(operation)) {
            durability.requireStoreCapacity();
        }
        transactions.requireIndexCapacity();
        long endOffset = RecordBatches.findEndOffset(batches);
        int delayMs = admission.admitBatch(batches.readableBytes(), endOffset - baseOffset);
        while (batches.isReadable()) {
            ByteBuf batch = batches.readSlice(RecordBatches.getSizeBytes(batches, batches.readerIndex()));
            tiering.prepareAppend(batch.readableBytes());
            leader.appendBatch(batch);
            partition.countProducedBytes(batch.readableBytes());
            appendQueue.countAppend(batch.readableBytes(), RecordBatches.getRecordCount(batch, 0));
        }
        operation.setAppended(baseOffset, endOffset, RecordBatches.NO_TIMESTAMP, delayMs);
    }

    /** Completes an appended operation when its batch is as durable as its request and its topic demand. */
    void awaitAcknowledgement(AppendOperation operation) {
        // Without an end offset, it awaits its transaction coordinator or the read or upload of its original.
        if (operation.getEndOffset() > 0) {
            operation.setLogStartOffset(partition.getRemoteLog().logStartOffset());
            if (waitsForBucket(operation)) {
                durability.reportWindowLimit(
                        operation.getWindowLimit(), operation.getEndOffset(), operation.getTimeoutMs());
            }
            awaitOffset(operation, operation.getEndOffset());
        }
    }

    /**
     * Reports a sequence gap only once this leader is confirmed. A replaced one lacks its successor's batches, and the
     * error would make the producer fail or resend under a new producer epoch.
     */
    void refuseAfterConfirmation(AppendOperation operation, RequestException refusal) {
        operation.releaseBatch();
        loop.handleCompletion(
                confirmLeadership(Math.max(operation.getTimeoutMs(), MIN_CONFIRMATION_TIMEOUT_MS)),
                _ -> operation.failAppend(refusal),
                _ -> operation.failAppend(partition.createNotLeaderException()));
    }

    @Override
    public CompletableFuture<Void> confirmLeadership(int timeoutMs) {
        CompletableFuture<Void> confirmation = leader.confirmLeadership();
        Timer timer = loop.schedule(Duration.ofMillis(timeoutMs), () -> confirmation.cancel(false));
        confirmation.whenComplete((_, _) -> timer.cancel());
        return confirmation.exceptionallyCompose(
                _ -> CompletableFuture.failedFuture(partition.createNotLeaderException()));
    }

    @Override
    public CompletableFuture<Void> awaitBucket(long endOffset, int timeoutMs) {
        return durability.awaitBucket(endOffset, timeoutMs);
    }

    /** Closes the segment that holds the record before {@code endOffset}, if it is open. */
    public void closeSegmentBelow(long endOffset) {
        tiering.closeSegmentBelow(endOffset);
    }

    /** Makes the committed records uploadable soon, for the clients of readers. */
    public void requestUpload() {
        tiering.requestCloseBelow(log.getHighWatermark());
    }

    /** Proposes to record that every committed record is uploaded, unless another record is appended first. */
    public void recordFullyUploaded() {
        durability.onFullyUploaded();
        leader.recordFullyUploaded();
    }

    /** Closes the open segment for upload if a follower's disk is full, even without further writes. */
    public void applyDiskPressure() {
        tiering.getWriteDelayMs(leader.getDiskPressure(), 0);
    }

    public void onCommitted() {
        admission.releaseUncommittedBytes();
        durability.onCommitted();
    }

    /** Refuses writes for a while, so that a full stop finds everything uploaded. */
    public void stopWrites() {
        admission.stopWrites();
    }

    /** Refuses new batches for {@code duration}, so that a handover finds none in progress. */
    public void drainWrites(Duration duration) {
        admission.setDraining(true);
        loop.schedule(duration, () -> admission.setDraining(false));
    }

    public void onMetadataChanged() {
        durability.onMetadataChanged();
        transactions.onMetadataChanged();
        if (!leader.hasMinimumIsr()) {
            durability.failUncommittedWaiters(
                    admission.createSmallIsrException(Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND));
        }
    }

    public void closeWriter() {
        transactions.close();
        admission.releaseUncommittedBytes();
        durability.close();
    }

    /** Submits {@code operation} again if it has the records of {@code original}, and otherwise fails it. */
    private void confirmRetry(AppendOperation operation, AppendedBatch original) {
        loop.handleCompletion(
                retryCheck.compareWithLog(operation.getBatch(), original),
                isRetry -> {
                    if (isRetry) {
                        operation.setConfirmedOriginalOffset(original.baseOffset());
                        appendQueue.submitOperation(operation);
                    } else {
                        operation.failAppend(new RequestException(
                                Errors.OUT_OF_ORDER_SEQUENCE_NUMBER,
                                "The batch at offset=%d of %s has the same sequences, but other records; create a new producer"
                                        .formatted(original.baseOffset(), partition)));
                    }
                },
                failure -> operation.failAppend(new RequestException(
                        Errors.REQUEST_TIMED_OUT,
                        "Cannot compare the batch with its original at offset=%d of %s: %s"
                                .formatted(original.baseOffset(), partition, failure))));
    }

    /** The producer state of a segment that has survived above a gap also lists the batches inside the gap. */
    private void requireSurvivingOriginal(AppendedBatch original) {
        if (partition.getRemoteLog().skipGaps(original.baseOffset()) != original.baseOffset()) {
            throw new RequestException(
                    Errors.OUT_OF_ORDER_SEQUENCE_NUMBER,
                    "The original of the retried batch, at offset=%d of %s, is lost in a gap"
                            .formatted(original.baseOffset(), partition));
        }
    }

    /** Like {@link #requireSurvivingOriginal}, for an original whose offset is unknown. */
    private void requireNoSegmentAboveGap() {
        if (partition.getRemoteLog().holeEndOffset() > partition.getRemoteLog().logStartOffset()) {
            throw new RequestException(
                    Errors.OUT_OF_ORDER_SEQUENCE_NUMBER,
                    "The original of the retried batch may be lost in a gap of %s".formatted(partition));
        }
    }

    private boolean waitsForBucket(AppendOperation operation) {
        return operation.waitsForIsr()
                && (partition.getTopic().config().remoteAckEnabled() || operation.isUploadRequired());
    }

    private void awaitOffset(AppendOperation operation, long endOffset) {
        DurabilityLevel level = waitsForBucket(operation)
                ? DurabilityLevel.STORED
                : operation.waitsForIsr() ? DurabilityLevel.COMMITTED : DurabilityLevel.SYNCED;
        durability.awaitOffset(level, endOffset, operation.getSizeBytes(), operation.getTimeoutMs(), operation);
    }
}
