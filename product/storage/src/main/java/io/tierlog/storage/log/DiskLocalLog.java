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
import io.tierlog.storage.LogTransactions;
import io.tierlog.storage.SegmentReader;
import io.tierlog.storage.SegmentRepair;
import io.tierlog.storage.SharedBlock;
import io.tierlog.storage.StorageConfig;
import io.tierlog.storage.TailRange;
import io.tierlog.storage.batch.BatchValidator;
import io.tierlog.storage.producer.ProducerCodec;
import io.tierlog.storage.producer.ProducerState;
import io.tierlog.storage.producer.ProducerTable;
import io.tierlog.storage.producer.ShardProducers;
import io.tierlog.storage.segment.SegmentSummary;
import io.tierlog.storage.wal.TailRing;
import io.tierlog.storage.wal.WalWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One replica's log. Every change is appended to the shard's WAL and then applied by the same code that replays it. Files
 * are deleted or overwritten only after the change that allows it is durable.
 */
final class DiskLocalLog implements LocalLog, SegmentAccess.ReadableLog, LogOwner.SyncGroupMember {
    static final int NO_LOG_ID = -1;

    private static final long NO_PENDING_CUT = Long.MAX_VALUE;

    private final StorageConfig config;
    private final LogOwner owner;
    private final TailRing ring;
    private final WalWriter wal;
    private final CachedRange cachedRange;
    private final SegmentFlusher flusher;
    private final SegmentAccess segmentAccess;
    private final SegmentChanges segmentChanges;
    private final ShardProducers producers;
    private final LogState state;
    private final TailIndex tailIndex = new TailIndex();
    private final FlushState flushState = new FlushState();
    private @Nullable Listener listener;
    private int logId;
    private LogPosition syncedPosition = LogPosition.EMPTY;

    /** What {@link #syncedPosition} becomes when the WAL write in progress completes. */
    private LogPosition sealedPosition = LogPosition.EMPTY;

    /** The end offset that a pending truncation or reset leaves. */
    private long pendingCutOffset = NO_PENDING_CUT;

    /** The epoch of the last {@link #appendAsLeader} since the last truncation or reset. */
    private int ledEpoch = LogPosition.NO_EPOCH;

    private boolean hasUnsealedChanges;
    private boolean isDeleted;
    private boolean isHighWatermarkQueued;

    /** The high watermark in the last WAL record of this process. */
    private long writtenHighWatermark;

    private long visibleEndOffset;
    private long stableEndOffset;
    private long storedEndOffset;

    DiskLocalLog(
            StorageConfig config,
            LogOwner owner,
            TailRing ring,
            WalWriter wal,
            CachedRange cachedRange,
            SegmentFlusher flusher,
            SegmentAccess segmentAccess,
            SegmentChanges segmentChanges,
            ShardProducers producers,
            int logId,
            LogState state) {
        this.config = config;
        this.owner = owner;
        this.ring = ring;
        this.wal = wal;
        this.cachedRange = cachedRange;
        this.flusher = flusher;
        this.segmentAccess = segmentAccess;
        this.segmentChanges = segmentChanges;
        this.producers = producers;
        this.logId = logId;
        this.state = state;
        state.getTransactions().attachBudget(producers.getTransactionBudget());
    }

    @Override
    public LogState getState() {
        return state;
    }

    @Override
    public TailIndex getTailIndex() {
        return tailIndex;
    }

    @Override
    public FlushState getFlushState() {
        return flushState;
    }

    @Override
    public Segment getLastSegment() {
        return state.getLastSegment();
    }

    @Override
    public PartitionId getPartitionId() {
        return state.getPartitionId();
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
    public long getPrecedingMaxTimestamp() {
        return state.getPrecedingMaxTimestamp();
    }

    @Override
    public long getEndOffset() {
        return state.getEndOffset();
    }

    @Override
    public int getLastEpoch() {
        return state.getLastEpoch();
    }

    @Override
    public LogPosition getSyncedPosition() {
        return syncedPosition;
    }

    @Override
    public List<EpochStart> getEpochs() {
        return state.getEpochs();
    }

    @Override
    public long getHighWatermark() {
        return state.getHighWatermark();
    }

    @Override
    public LogTransactions getTransactions() {
        return state.getTransactions();
    }

    @Override
    public long getVisibleEndOffset() {
        return visibleEndOffset;
    }

    @Override
    public long getStableEndOffset() {
        return stableEndOffset;
    }

    @Override
    public boolean advanceReadLimits(long newVisibleEndOffset, long newStableEndOffset) {
        long previousSum = visibleEndOffset + stableEndOffset;
        visibleEndOffset = Math.max(visibleEndOffset, Math.min(newVisibleEndOffset, state.getHighWatermark()));
        stableEndOffset = Math.max(stableEndOffset, Math.min(newStableEndOffset, state.getHighWatermark()));
        return visibleEndOffset + stableEndOffset > previousSum;
    }

    @Override
    public long getStoredEndOffset() {
        return storedEndOffset;
    }

    @Override
    public boolean advanceStoredEnd(long endOffset) {
        long previousOffset = storedEndOffset;
        storedEndOffset = Math.max(storedEndOffset, Math.min(endOffset, state.getHighWatermark()));
        return storedEndOffset > previousOffset;
    }

    @Override
    public void advanceHighWatermark(long offset) {
        long previousOffset = state.getHighWatermark();
        state.advanceHighWatermark(Math.min(offset, pendingCutOffset));
        if (state.getHighWatermark() > previousOffset && !isHighWatermarkQueued) {
            isHighWatermarkQueued = owner.queueHighWatermarkWrite(this::writeHighWatermark);
        }
    }

    @Override
    public void appendEpochMarker(int epoch) {
        checkWritable();
        if (epoch <= state.getLastEpoch()) {
            throw new IllegalArgumentException("The marker of epoch=%d is not above lastEpoch=%d in partition=%s"
                    .formatted(epoch, state.getLastEpoch(), state.getPartitionId()));
        }
        commitChange(new LogChange.EpochMarker(epoch));
    }

    @Override
    public @Nullable AppendedBatch checkSequence(ByteBuf batch, long renameOffset) {
        return producers.admitAfterRename(state, batch, batch.readerIndex(), renameOffset)
                ? null
                : producers.checkSequence(state, batch, batch.readerIndex());
    }

    @Override
    public List<Map.Entry<Long, Short>> listProducers(int maxCount) {
        return state.getProducers().listProducers(maxCount);
    }

    @Override
    public void appendAsLeader(ByteBuf batch) {
        checkAppendable(batch.readableBytes());
        if (RecordBatches.hasLogAppendTime(batch, batch.readerIndex())
                && !RecordBatches.isImported(batch, batch.readerIndex())) {
            BatchValidator.raiseLogAppendTime(batch, state.getProducers().getLastLogAppendTimeMs());
        }
        ledEpoch = state.getLastEpoch();
        appendBatch(batch, batch.readerIndex(), false);
    }

    @Override
    public void appendAsFollower(ByteBuf batches) throws CorruptDataException {
        RecordBatches.verifyBatches(batches, state.getEndOffset(), state.getLastEpoch());
        if (batches.isReadable()) {
            checkAppendable(batches.readableBytes());
        }
        int endIndex = batches.writerIndex();
        for (int index = batches.readerIndex(); index < endIndex; index += RecordBatches.getSizeBytes(batches, index)) {
            appendBatch(batches, index, true);
        }
    }

    @Override
    public void addLeaderBlock(SharedBlock block) {
        flusher.addLeaderBlock(this, block);
    }

    @Override
    public boolean expectsEncodedBlocks() {
        return flushState.isCompressible() && flusher.expectsBypass(this);
    }

    @Override
    public @Nullable SharedBlock takeEncodedBlock(long offset, long limitOffset) {
        Segment segment = state.findSegment(offset);
        return segment == null ? null : flusher.getRecentBlocks().takeBlock(segment, offset, limitOffset);
    }

    @Override
    public boolean isLeaderSegment(Segment segment) {
        return segment.getEpoch() == ledEpoch
                && ledEpoch == state.getLastEpoch()
                && !segment.isTruncated()
                && segment.equals(state.findSegment(segment.getStartOffset()));
    }

    @Override
    public void notifyBlockEncoded(SharedBlock block) {
        if (listener != null) {
            listener.onBlockEncoded(block);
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
        long endOffset = Math.min(position.endOffset(), state.getEndOffset());
        Segment last = state.findSegment(endOffset - 1);
        boolean isSegmentBoundary = endOffset == (last == null ? state.getStartOffset() : last.getEndOffset());
        if ((endOffset < state.getHighWatermark() && !isSegmentBoundary)
                || (last != null && last.getEpoch() > position.epoch())) {
            throw new IllegalArgumentException("Cannot truncate partition=%s to %s: highWatermark=%d, epochs=%s"
                    .formatted(state.getPartitionId(), position, state.getHighWatermark(), state.getEpochs()));
        }
        pendingCutOffset = endOffset;
        CompletableFuture<Void> result = new CompletableFuture<>();
        segmentAccess.planTruncation(
                this, new LogPosition(position.epoch(), endOffset), cut -> commitCut(cut, result), error -> {
                    pendingCutOffset = NO_PENDING_CUT;
                    result.completeExceptionally(error);
                });
        return result;
    }

    @Override
    public CompletableFuture<Void> reset(LogPosition position, byte[] producerSnapshot) {
        checkWritable();
        ProducerState producerState;
        try {
            producerState = producerSnapshot.length == 0 && position.endOffset() > 0
                    ? new ProducerState(ProducerTable.createWithLostState())
                    : ProducerCodec.decodeSnapshot(producerSnapshot);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
        pendingCutOffset = position.endOffset();
        CompletableFuture<Void> result = new CompletableFuture<>();
        commitCut(new LogChange.Reset(position, producerState), result);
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
        if (segment == null || entry < 0 || tailIndex.getPosition(entry) < wal.getCachedPosition()) {
            cachedRange.countMiss();
            return null;
        }
        return cachedRange.selectBatches(tailIndex, entry, Math.min(limitOffset, segment.getEndOffset()), maxBytes);
    }

    @Override
    public List<LocalSegment> getSegments() {
        return state.getSegments();
    }

    @Override
    public @Nullable LocalSegment findSegment(long offset) {
        return state.findSegment(offset);
    }

    @Override
    public long getSizeBytes() {
        return state.getSizeBytes();
    }

    @Override
    public CompletableFuture<SegmentReader> openSegment(LocalSegment segment, long minEndOffset) {
        return segmentAccess.openReader(this, (Segment) segment, minEndOffset).thenApply(reader -> reader);
    }

    @Override
    public int countRecentProducerBatches(long endOffset) {
        return producers.countRecentBatches(state, endOffset);
    }

    @Override
    public CompletableFuture<byte[]> readProducerSnapshot(long offset, int maxBatchCount) {
        if (offset < state.getStartOffset() || offset > state.getEndOffset()) {
            return CompletableFuture.failedFuture(new IOException("offset=%d is outside [%d, %d] of partition=%s"
                    .formatted(offset, state.getStartOffset(), state.getEndOffset(), state.getPartitionId())));
        }
        return owner.encodeSnapshot(
                state.getProducers()
                        .takeSnapshot(offset, state.getHighWatermark())
                        .withOpenTransactions(state.getTransactions().listOpenTransactions(offset)),
                maxBatchCount);
    }

    @Override
    public void deleteSegmentsBelow(long offset) {
        if (pendingCutOffset == NO_PENDING_CUT && state.countClosedSegmentsBelow(offset) > 0) {
            commitChange(new LogChange.DeleteSegments(offset));
        }
    }

    @Override
    public SegmentRepair startRepair(LocalSegment segment) {
        return segmentChanges.startRepair(
                state,
                (Segment) segment,
                storedBytes -> setSavedBytes((Segment) segment, segment.getSizeBytes() - storedBytes));
    }

    @Override
    public long getStoredBytes() {
        return state.getStoredBytes();
    }

    @Override
    public void setSavedBytes(Segment segment, long savedBytes) {
        if (segment.equals(state.findSegment(segment.getStartOffset()))) {
            state.setSavedBytes(segment, savedBytes);
        }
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
        Segment openSegment = state.getOpenSegment();
        if (openSegment != null) {
            flusher.recoverReusedFile(openSegment);
        }
    }

    @Override
    public void sealPosition() {
        hasUnsealedChanges = false;
        tailIndex.markSealed();
        sealedPosition = getEndPosition();
    }

    @Override
    public void confirmSealedPosition() {
        syncedPosition = sealedPosition;
    }

    @Override
    public void notifySynced() {
        if (listener != null && !isDeleted) {
            listener.onSynced();
        }
    }

    @Override
    public void notifyDamaged(Segment segment) {
        if (listener != null) {
            listener.onSegmentDamaged(segment);
        }
    }

    /** Adds the batch that the ring holds at {@code position}; the ring holds nothing below {@code cachedPosition}. */
    void applyBatch(long position, long cachedPosition, boolean isFollower) {
        ByteBuf buffer = ring.getBuffer();
        int index = ring.getIndex(position);
        if (state.getOpenSegment() == null) {
            state.addSegment(
                    owner.allocateFileId(),
                    new SegmentSummary(state.getEndOffset(), state.getLastEpoch()),
                    false,
                    owner.createsPlainFiles());
            owner.addSegmentCount(1);
        }
        int sizeBytes = RecordBatches.getSizeBytes(buffer, index);
        flusher.addUnflushedBatch(this, position, sizeBytes, isFollower);
        tailIndex.addBatch(position, state.getEndOffset(), cachedPosition);
        state.addBatch(buffer, index, config.segmentFiles().indexIntervalBytes());
        if (!RecordBatches.isControlBatch(buffer, index)) {
            producers.addBatch(state, buffer, index);
        }
        owner.addLogBytes(sizeBytes);
    }

    void applyChange(LogChange change) {
        long previousBytes = state.getSizeBytes();
        int previousCount = state.getSegments().size();
        switch (change) {
            case LogChange.Create _ ->
                throw new IllegalStateException("partition=" + state.getPartitionId() + " exists");
            case LogChange.EpochMarker(int epoch) -> {
                closeOpenSegment();
                state.addEpochMarker(epoch);
            }
            case LogChange.CloseSegment() -> closeOpenSegment();
            case LogChange.HighWatermark(long offset) -> state.advanceHighWatermark(offset);
            case LogChange.Truncate truncate -> {
                cutTailIndex(truncate.position().endOffset());
                Segment last = state.findSegment(truncate.position().endOffset() - 1);
                boolean wasClosed = last != null && last.isClosed();
                deleteFiles(state.truncateTo(truncate.position(), truncate.reopened()), false);
                if (wasClosed && truncate.reopened() != null) {
                    flusher.recoverIndex(state.getLastSegment(), true);
                }
                lowerSyncedPosition(getEndPosition());
            }
            case LogChange.Reset(LogPosition position, ProducerState producerState) -> {
                cutTailIndex(0);
                deleteFiles(state.resetTo(position, producerState), false);
                lowerSyncedPosition(LogPosition.EMPTY);
            }
            case LogChange.DeleteSegments(long offset) -> deleteFiles(state.removeSegmentsBelow(offset), true);
            case LogChange.Delete() -> {
                cutTailIndex(0);
                markDeleted();
                deleteFiles(state.resetTo(LogPosition.EMPTY, new ProducerState(new ProducerTable())), false);
            }
        }
        owner.addLogBytes(state.getSizeBytes() - previousBytes);
        owner.addSegmentCount(state.getSegments().size() - previousCount);
        producers.updateTable(state);
    }

    private LogPosition getEndPosition() {
        return new LogPosition(state.getLastEpoch(), state.getEndOffset());
    }

    private void checkWritable() {
        if (isDeleted || pendingCutOffset != NO_PENDING_CUT) {
            throw new IllegalStateException("Cannot change partition=%s: %s"
                    .formatted(
                            state.getPartitionId(), isDeleted ? "it is deleted" : "a truncation or reset is pending"));
        }
    }

    private void checkAppendable(int sizeBytes) {
        checkWritable();
        if (state.getLastEpoch() == LogPosition.NO_EPOCH || !wal.hasSpaceForBatches(sizeBytes, 0)) {
            throw new IllegalStateException("Cannot append sizeBytes=%d to partition=%s: %s"
                    .formatted(
                            sizeBytes,
                            state.getPartitionId(),
                            state.getLastEpoch() == LogPosition.NO_EPOCH
                                    ? "it has no marker"
                                    : "the tail cache is full"));
        }
    }

    private void appendBatch(ByteBuf source, int index, boolean isFollower) {
        int sizeBytes = RecordBatches.getSizeBytes(source, index);
        if (sizeBytes > config.getMaxAppendBytes() || sizeBytes > RecordBatches.MAX_BATCH_BYTES) {
            throw new IllegalArgumentException("A batch of sizeBytes=%d exceeds the limit in partition=%s"
                    .formatted(sizeBytes, state.getPartitionId()));
        }
        long position = wal.appendBatch(
                logId, state.getHighWatermark(), source, index, state.getEndOffset(), state.getLastEpoch());
        writtenHighWatermark = state.getHighWatermark();
        applyBatch(position, wal.getCachedPosition(), isFollower);
        tailIndex.addUnsealedBytes(sizeBytes);
        markChanged();
    }

    /** Nothing waits for this record, so it does not count as a change of the synced position. */
    private void writeHighWatermark() {
        isHighWatermarkQueued = false;
        if (!isDeleted && state.getHighWatermark() != writtenHighWatermark) {
            writtenHighWatermark = state.getHighWatermark();
            owner.appendChange(logId, new LogChange.HighWatermark(writtenHighWatermark));
        }
    }

    private void commitChange(LogChange change) {
        if (!hasLogId()) {
            logId = owner.allocateLogId();
            owner.appendChange(logId, new LogChange.Create(state.getPartitionId()));
        }
        owner.appendChange(logId, change);
        applyChange(change);
        markChanged();
    }

    private void commitCut(LogChange change, CompletableFuture<Void> result) {
        if (isDeleted) {
            result.complete(null);
            return;
        }
        commitChange(change);
        owner.runWhenDurable(() -> {
            pendingCutOffset = NO_PENDING_CUT;
            result.complete(null);
        });
    }

    private void markChanged() {
        if (!hasUnsealedChanges) {
            hasUnsealedChanges = true;
            owner.addChangedLog(this);
        }
    }

    private void markDeleted() {
        isDeleted = true;
        owner.removeLog(state.getPartitionId());
    }

    private void closeOpenSegment() {
        if (state.getOpenSegment() != null) {
            flusher.flushLastBatches(this);
            state.closeLastSegment();
        }
    }

    private void cutTailIndex(long offset) {
        ledEpoch = LogPosition.NO_EPOCH;
        visibleEndOffset = Math.min(visibleEndOffset, offset);
        stableEndOffset = Math.min(stableEndOffset, offset);
        storedEndOffset = Math.min(storedEndOffset, offset);
        flusher.flushLog(this);
        tailIndex.truncateAt(offset);
    }

    private void lowerSyncedPosition(LogPosition limit) {
        syncedPosition = syncedPosition.compareTo(limit) <= 0 ? syncedPosition : limit;
        sealedPosition = sealedPosition.compareTo(limit) <= 0 ? sealedPosition : limit;
    }

    /** Deletes the files of removed {@code segments} once the change that has just been appended is durable. */
    private void deleteFiles(List<Segment> segments, boolean isReusable) {
        Path obsoleteDirectory = isDeleted ? state.getDirectory() : null;
        if (!segments.isEmpty() || obsoleteDirectory != null) {
            owner.runWhenDurable(() -> segmentChanges.deleteFiles(segments, isReusable, obsoleteDirectory));
        }
    }
}
