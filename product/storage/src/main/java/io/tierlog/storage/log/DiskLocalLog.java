package io.tierlog.storage.log;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.EpochStart;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.storage.AppendedBatch;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import io.tierlog.storage.SegmentReader;
import io.tierlog.storage.SegmentRepair;
import io.tierlog.storage.StorageConfig;
import io.tierlog.storage.TailRange;
import io.tierlog.storage.producer.ProducerTable;
import io.tierlog.storage.segment.SegmentSummary;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One replica's log. Every change is appended to the shard's WAL and then applied by the same code that replays it. Files
 * are deleted or overwritten only after the change that allows it is durable.
 */
final class DiskLocalLog implements LocalLog {
    static final int NO_LOG_ID = -1;

    private static final long NO_PENDING_CUT = Long.MAX_VALUE;

    final LogState state;
    final TailIndex tailIndex = new TailIndex();

    /** The bytes of the unflushed batches that the next WAL write will cover. */
    long unsealedBytes;

    private final ShardLogStore store;
    private final StorageConfig config;
    private final List<LocalSegment> segmentsView;
    private final SegmentAccess segmentAccess;
    private @Nullable Listener listener;
    private int logId;
    private LogPosition syncedPosition = LogPosition.EMPTY;

    /** What {@link #syncedPosition} becomes when the WAL write in progress completes. */
    private LogPosition sealedPosition = LogPosition.EMPTY;

    /** The end offset that a pending truncation or reset leaves. */
    private long pendingCutOffset = NO_PENDING_CUT;

    private boolean hasUnsealedChanges;
    private boolean isDeleted;

    DiskLocalLog(ShardLogStore store, int logId, LogState state) {
        this.store = store;
        this.config = store.context.config();
        this.logId = logId;
        this.state = state;
        this.segmentsView = Collections.unmodifiableList(state.segments);
        this.segmentAccess = new SegmentAccess(store, this);
    }

    @Override
    public PartitionId getPartitionId() {
        return state.partitionId;
    }

    @Override
    public void setListener(Listener listener) {
        this.listener = listener;
    }

    @Override
    public long getStartOffset() {
        return state.getStartOffset();
    }

    @Override
    public long getEndOffset() {
        return state.endOffset;
    }

    @Override
    public int getLastEpoch() {
        return state.lastEpoch;
    }

    @Override
    public LogPosition getSyncedPosition() {
        return syncedPosition;
    }

    @Override
    public List<EpochStart> getEpochs() {
        return state.epochs;
    }

    @Override
    public long getHighWatermark() {
        return state.highWatermark;
    }

    @Override
    public void advanceHighWatermark(long offset) {
        state.highWatermark =
                Math.max(state.highWatermark, Math.min(offset, Math.min(state.endOffset, pendingCutOffset)));
    }

    @Override
    public void appendEpochMarker(int epoch) {
        checkWritable();
        if (epoch <= state.lastEpoch) {
            throw new IllegalArgumentException("The marker of epoch=%d is not above lastEpoch=%d in partition=%s"
                    .formatted(epoch, state.lastEpoch, state.partitionId));
        }
        commitChange(new LogChange.EpochMarker(epoch));
    }

    @Override
    public @Nullable AppendedBatch checkSequence(ByteBuf batch) {
        return state.producers.checkSequence(batch, batch.readerIndex());
    }

    @Override
    public void appendAsLeader(ByteBuf batch) {
        checkAppendable(batch.readableBytes());
        appendBatch(batch, batch.readerIndex());
    }

    @Override
    public void appendAsFollower(ByteBuf batches) throws CorruptDataException {
        RecordBatches.verifyBatches(batches, state.endOffset, state.lastEpoch);
        if (batches.isReadable()) {
            checkAppendable(batches.readableBytes());
        }
        int endIndex = batches.writerIndex();
        for (int index = batches.readerIndex(); index < endIndex; index += RecordBatches.getSizeBytes(batches, index)) {
            appendBatch(batches, index);
        }
    }

    @Override
    public void closeSegment() {
        if (pendingCutOffset == NO_PENDING_CUT && state.getOpenSegment() != null) {
            commitChange(new LogChange.CloseSegment());
        }
    }

    @Override
    public CompletableFuture<Void> truncate(LogPosition position) {
        checkWritable();
        long endOffset = Math.min(position.endOffset(), state.endOffset);
        Segment last = state.findSegment(endOffset - 1);
        boolean isSegmentBoundary = endOffset == (last == null ? state.getStartOffset() : last.getEndOffset());
        if ((endOffset < state.highWatermark && !isSegmentBoundary)
                || (last != null && last.getEpoch() > position.epoch())) {
            throw new IllegalArgumentException("Cannot truncate partition=%s to %s: highWatermark=%d, epochs=%s"
                    .formatted(state.partitionId, position, state.highWatermark, state.epochs));
        }
        pendingCutOffset = endOffset;
        CompletableFuture<Void> result = new CompletableFuture<>();
        segmentAccess.planTruncation(
                new LogPosition(position.epoch(), endOffset), last, cut -> commitCut(cut, result), error -> {
                    pendingCutOffset = NO_PENDING_CUT;
                    result.completeExceptionally(error);
                });
        return result;
    }

    @Override
    public CompletableFuture<Void> reset(LogPosition position, byte[] producerSnapshot) {
        checkWritable();
        ProducerTable producers;
        try {
            producers = ProducerTable.decodeSnapshot(producerSnapshot);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
        pendingCutOffset = position.endOffset();
        CompletableFuture<Void> result = new CompletableFuture<>();
        commitCut(new LogChange.Reset(position, producers), result);
        return result;
    }

    @Override
    public void delete() {
        if (hasLogId()) {
            commitChange(new LogChange.Delete());
        } else {
            markDeleted();
        }
    }

    @Override
    public @Nullable TailRange findTailRange(long offset, long limitOffset, int maxBytes) {
        Segment segment = state.findSegment(offset);
        int entry = tailIndex.findEntry(offset);
        if (segment == null || entry < 0 || tailIndex.getPosition(entry) < store.wal.getCachedPosition()) {
            store.cacheMissCount.increment();
            return null;
        }
        return store.cachedRange.selectBatches(
                tailIndex, entry, Math.min(limitOffset, segment.getEndOffset()), maxBytes);
    }

    @Override
    public List<LocalSegment> getSegments() {
        return segmentsView;
    }

    @Override
    public @Nullable LocalSegment findSegment(long offset) {
        return state.findSegment(offset);
    }

    @Override
    public long getSizeBytes() {
        return state.sizeBytes;
    }

    @Override
    public CompletableFuture<SegmentReader> openSegment(LocalSegment segment, long minEndOffset) {
        return segmentAccess.openReader((Segment) segment, minEndOffset).thenApply(reader -> reader);
    }

    @Override
    public CompletableFuture<byte[]> readProducerSnapshot(long offset) {
        if (offset < state.getStartOffset() || offset > state.endOffset) {
            return CompletableFuture.failedFuture(new IOException("offset=%d is outside [%d, %d] of partition=%s"
                    .formatted(offset, state.getStartOffset(), state.endOffset, state.partitionId)));
        }
        return CompletableFuture.completedFuture(state.producers.encodeSnapshot(offset, state.highWatermark));
    }

    @Override
    public void deleteSegmentsBelow(long offset) {
        if (pendingCutOffset == NO_PENDING_CUT && state.countClosedSegmentsBelow(offset) > 0) {
            commitChange(new LogChange.DeleteSegments(offset));
        }
    }

    @Override
    public SegmentRepair startRepair(LocalSegment segment) {
        return new FileRepair(store, state, (Segment) segment);
    }

    boolean hasLogId() {
        return logId != NO_LOG_ID;
    }

    int getLogId() {
        return logId;
    }

    void markRecovered() {
        syncedPosition = getEndPosition();
        sealedPosition = syncedPosition;
    }

    void sealPosition() {
        hasUnsealedChanges = false;
        unsealedBytes = 0;
        sealedPosition = getEndPosition();
    }

    void confirmSealedPosition() {
        syncedPosition = sealedPosition;
    }

    void notifySynced() {
        if (listener != null && !isDeleted) {
            listener.onSynced();
        }
    }

    void notifyDamaged(Segment segment) {
        if (listener != null) {
            listener.onSegmentDamaged(segment);
        }
    }

    /** Adds the batch that the ring holds at {@code position}; the ring holds nothing below {@code cachedPosition}. */
    void applyBatch(long position, long cachedPosition) {
        ByteBuf buffer = store.ring.getBuffer();
        int index = store.ring.getIndex(position);
        Segment segment = state.getOpenSegment();
        if (segment == null) {
            segment = state.addSegment(
                    store.allocateFileId(), new SegmentSummary(state.endOffset, state.lastEpoch), false);
        }
        int sizeBytes = RecordBatches.getSizeBytes(buffer, index);
        store.flusher.addUnflushedBatch(this, sizeBytes);
        tailIndex.addBatch(position, state.endOffset, cachedPosition);
        segment.summary.addBatch(buffer, index, config.segmentFiles().indexIntervalBytes());
        state.producers.addBatch(buffer, index, state.highWatermark, store.clusterTimeMs, config.maxProducers());
        state.endOffset = segment.getEndOffset();
        state.sizeBytes += sizeBytes;
        store.addLogBytes(sizeBytes);
    }

    void applyChange(LogChange change) {
        long previousBytes = state.sizeBytes;
        switch (change) {
            case LogChange.Create _ -> throw new IllegalStateException("partition=" + state.partitionId + " exists");
            case LogChange.EpochMarker(int epoch) -> {
                closeOpenSegment();
                state.addEpochMarker(epoch);
            }
            case LogChange.CloseSegment() -> closeOpenSegment();
            case LogChange.Truncate truncate -> {
                cutTailIndex(truncate.position().endOffset());
                deleteFiles(state.truncateTo(truncate.position(), truncate.reopened()));
                lowerSyncedPosition(getEndPosition());
            }
            case LogChange.Reset(LogPosition position, ProducerTable producers) -> {
                cutTailIndex(0);
                deleteFiles(state.resetTo(position, producers));
                lowerSyncedPosition(LogPosition.EMPTY);
            }
            case LogChange.DeleteSegments(long offset) ->
                segmentAccess.deleteFiles(state.removeSegmentsBelow(offset), true, false);
            case LogChange.Delete() -> {
                cutTailIndex(0);
                markDeleted();
                deleteFiles(state.resetTo(LogPosition.EMPTY, new ProducerTable()));
            }
        }
        store.addLogBytes(state.sizeBytes - previousBytes);
    }

    private LogPosition getEndPosition() {
        return new LogPosition(state.lastEpoch, state.endOffset);
    }

    private void checkWritable() {
        if (isDeleted || pendingCutOffset != NO_PENDING_CUT) {
            throw new IllegalStateException("Cannot change partition=%s: %s"
                    .formatted(state.partitionId, isDeleted ? "it is deleted" : "a truncation or reset is pending"));
        }
    }

    private void checkAppendable(int sizeBytes) {
        checkWritable();
        if (state.lastEpoch == LogPosition.NO_EPOCH || !store.wal.hasSpaceForBatches(sizeBytes, 0)) {
            throw new IllegalStateException("Cannot append sizeBytes=%d to partition=%s: %s"
                    .formatted(
                            sizeBytes,
                            state.partitionId,
                            state.lastEpoch == LogPosition.NO_EPOCH ? "it has no marker" : "the tail cache is full"));
        }
    }

    private void appendBatch(ByteBuf source, int index) {
        int sizeBytes = RecordBatches.getSizeBytes(source, index);
        if (sizeBytes > config.getMaxAppendBytes() || sizeBytes > RecordBatches.MAX_BATCH_BYTES) {
            throw new IllegalArgumentException("A batch of sizeBytes=%d exceeds the limit in partition=%s"
                    .formatted(sizeBytes, state.partitionId));
        }
        long position =
                store.wal.appendBatch(logId, state.highWatermark, source, index, state.endOffset, state.lastEpoch);
        applyBatch(position, store.wal.getCachedPosition());
        unsealedBytes += sizeBytes;
        markChanged();
    }

    private void commitChange(LogChange change) {
        if (!hasLogId()) {
            logId = store.allocateLogId();
            store.appendChange(logId, new LogChange.Create(state.partitionId));
        }
        store.appendChange(logId, change);
        applyChange(change);
        markChanged();
    }

    private void commitCut(LogChange change, CompletableFuture<Void> result) {
        if (isDeleted) {
            result.complete(null);
            return;
        }
        commitChange(change);
        store.runWhenDurable(() -> {
            pendingCutOffset = NO_PENDING_CUT;
            result.complete(null);
        });
    }

    private void markChanged() {
        if (!hasUnsealedChanges) {
            hasUnsealedChanges = true;
            store.addChangedLog(this);
        }
    }

    private void markDeleted() {
        isDeleted = true;
        store.removeLog(state.partitionId);
    }

    private void closeOpenSegment() {
        Segment segment = state.getOpenSegment();
        if (segment != null) {
            store.flusher.closeSegment(this, segment);
        }
    }

    private void cutTailIndex(long offset) {
        store.flusher.flushLog(this);
        tailIndex.truncateAt(offset);
    }

    private void lowerSyncedPosition(LogPosition limit) {
        syncedPosition = syncedPosition.compareTo(limit) <= 0 ? syncedPosition : limit;
        sealedPosition = sealedPosition.compareTo(limit) <= 0 ? sealedPosition : limit;
    }

    private void deleteFiles(List<Segment> segments) {
        segmentAccess.deleteFiles(segments, false, isDeleted);
    }
}
