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
import io.tierlog.tiering.tail.TailCursor;
import java.time.Duration;
import java.util.ArrayDeque;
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
    private final TailCursor tailCursor;
    private final RetryCheck retryCheck;
    private final long renameOffset;
    private final ShardLink<AppendQueue> localLink;
    private final RemoteAcknowledgements remoteAcknowledgements;

    private final ArrayDeque<AppendOperation> awaitingCommit = new ArrayDeque<>(0);
    private final ArrayDeque<AppendOperation> awaitingSync = new ArrayDeque<>(0);
    private boolean tickRequested;

    public PartitionWriter(
            Clock clock,
            EventLoop loop,
            ServedPartition partition,
            LocalLog log,
            PartitionTiering tiering,
            PartitionLeader leader,
            TransactionRouter transactionRouter,
            AppendQueue appendQueue,
            TailCursor tailCursor) {
        this.loop = loop;
        this.partition = partition;
        this.log = log;
        this.tiering = tiering;
        this.leader = leader;
        this.appendQueue = appendQueue;
        this.admission = new WriteAdmission(clock, partition, log, tiering, leader, appendQueue);
        this.localLink = ShardLink.connectLoops(loop, loop, appendQueue);
        this.transactions = new PartitionTransactions(clock, loop, partition, log, tiering, transactionRouter, this);
        this.tailCursor = tailCursor;
        this.renameOffset = findRenameOffset(partition);
        this.retryCheck = new RetryCheck(loop, partition, log, tiering, appendQueue.getComparisonWorker());
        this.remoteAcknowledgements = new RemoteAcknowledgements(partition, log, tailCursor);
        tailCursor.updateMetadata(partition.getRemoteLog(), isRemoteAckEnabled());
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
        boolean isMarker = RecordBatches.isControlBatch(batch, batch.readerIndex());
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
            operation.releaseBatch();
            answerAfterUpload(operation, log.getHighWatermark(), () -> operation.failAppend(refusal));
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
            remoteAcknowledgements.requireCapacity();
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
    }

    /** Completes an appended operation when its batch is committed or, without {@code acks=all}, synced here. */
    void awaitAcknowledgement(AppendOperation operation) {
        if (operation.getEndOffset() == 0) {
            // It is not appended, because it awaits its transaction coordinator or the read or upload of its original.
            return;
        }
        if (waitsForBucket(operation)) {
            answerAfterUpload(
                    operation,
                    operation.getEndOffset(),
                    () -> operation.completeAppend(partition.getRemoteLog().logStartOffset()));
            return;
        }
        if (operation.getEndOffset() <= log.getHighWatermark()) {
            operation.completeAppend(partition.getRemoteLog().logStartOffset());
            return;
        }
        requestTick();
        if (operation.waitsForIsr()) {
            awaitingCommit.add(operation);
        } else {
            awaitingSync.add(operation);
            if (operation.getEndOffset() < log.getEndOffset() || awaitingSync.size() == 1) {
                // The original of a retried batch may be synced already.
                acknowledgeSynced();
            }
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

    /**
     * Completes on the shard once the records below {@code endOffset} are committed and in the bucket, whatever the topic's settings.
     * It fails with a retriable {@link RequestException} after {@code timeoutMs}, during a store outage or at the end of the leadership.
     */
    @Override
    public CompletableFuture<Void> awaitBucket(long endOffset, int timeoutMs) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        remoteAcknowledgements.awaitBucket(
                endOffset, 0, timeoutMs, () -> result.complete(null), result::completeExceptionally);
        requestTick();
        return result;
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
        leader.recordFullyUploaded();
    }

    /** Closes the open segment for upload if a follower's disk is full, even without further writes. */
    public void applyDiskPressure() {
        tiering.getWriteDelayMs(leader.getDiskPressure(), 0);
    }

    public void acknowledgeCommitted() {
        admission.releaseUncommittedBytes();
        acknowledgeBelow(awaitingCommit, log.getHighWatermark());
        tailCursor.onCommitted();
        remoteAcknowledgements.evaluateWaiters();
    }

    public void acknowledgeSynced() {
        if (!awaitingSync.isEmpty()) {
            acknowledgeBelow(awaitingSync, log.getSyncedPosition().endOffset());
        }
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

    /** Returns whether every appended batch is committed and answered. */
    public boolean isDrained() {
        return !hasWaitingAppends() && log.getHighWatermark() >= log.getEndOffset();
    }

    public void onMetadataChanged() {

        tailCursor.updateMetadata(partition.getRemoteLog(), isRemoteAckEnabled());
        if (hasWaitingAppends() && !leader.hasMinimumIsr()) {
            RequestException failure = admission.createSmallIsrException(Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND);
            failOperations(awaitingCommit, failure);
            remoteAcknowledgements.failWaitersAbove(log.getHighWatermark(), failure);
        }
    }

    void onTick() {
        AppendOperation.expireOperations(awaitingCommit);
        AppendOperation.expireOperations(awaitingSync);
        remoteAcknowledgements.onTick();
        tickRequested = hasWaitingAppends();
        if (tickRequested) {
            appendQueue.requestTick(this);
        }
    }

    public void closeWriter() {
        transactions.close();
        tailCursor.closeCursor();

        admission.releaseUncommittedBytes();
        failWaitingAppends();
    }

    /** Fails every waiting acknowledgement, because the next leader may or may not have its batch. */
    public void failWaitingAppends() {
        if (hasWaitingAppends()) {
            RequestException failure = partition.createNotLeaderException();
            failOperations(awaitingCommit, failure);
            failOperations(awaitingSync, failure);
            remoteAcknowledgements.failWaitersAbove(-1, failure);
        }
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

    private boolean hasWaitingAppends() {
        return !awaitingCommit.isEmpty() || !awaitingSync.isEmpty() || remoteAcknowledgements.hasWaiters();
    }

    private boolean isRemoteAckEnabled() {
        return partition.getTopic().config().remoteAckEnabled();
    }

    private boolean waitsForBucket(AppendOperation operation) {
        return (isRemoteAckEnabled() || operation.isUploadRequired()) && operation.waitsForIsr();
    }

    private void answerAfterUpload(AppendOperation operation, long endOffset, Runnable answer) {
        remoteAcknowledgements.awaitBucket(
                endOffset, operation.getSizeBytes(), operation.getTimeoutMs(), answer, operation::failAppend);
        requestTick();
    }

    private void requestTick() {
        if (!tickRequested) {
            tickRequested = true;
            appendQueue.requestTick(this);
        }
    }

    private void acknowledgeBelow(ArrayDeque<AppendOperation> queue, long offset) {
        long logStartOffset = partition.getRemoteLog().logStartOffset();
        while (!queue.isEmpty() && queue.getFirst().getEndOffset() <= offset) {
            queue.removeFirst().completeAppend(logStartOffset);
        }
    }

    private static void failOperations(ArrayDeque<AppendOperation> queue, RequestException failure) {
        while (!queue.isEmpty()) {
            queue.removeFirst().failAppend(failure);
        }
    }
}
