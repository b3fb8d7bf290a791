package io.tierlog.storage.log;

import io.tierlog.common.Metrics;
import io.tierlog.storage.SharedBlock;
import io.tierlog.storage.StorageConfig;
import io.tierlog.storage.segment.BlockIndex;
import io.tierlog.storage.segment.SegmentFileWriter;
import io.tierlog.storage.segment.SegmentSummary;
import io.tierlog.storage.segment.SegmentWrite;
import io.tierlog.storage.wal.WalWriter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * Decides when cached batches are written to segment files, and orders all file changes of a shard. A log is flushed when
 * it has enough for a large write, when its oldest unflushed batch is too old, and when its segment closes; a follower's
 * also when its leader's blocks arrive. Under load,
 * each WAL write is followed by flushes of about its size, so that no burst delays the next one. Owned by the shard's
 * event loop.
 */
final class SegmentFlusher {
    /** Flushes by age keep the queue short, so that a reader's flush does not wait long. */
    private static final int MAX_BACKGROUND_WRITES = 4;

    /** What a flush needs of one log. */
    interface CachedLog {
        TailIndex getTailIndex();

        FlushState getFlushState();

        Segment getLastSegment();

        /** Returns whether {@code segment} is in the log, and has the last epoch, in which this replica has appended as the leader. */
        boolean isLeaderSegment(Segment segment);

        void notifyBlockEncoded(SharedBlock block);

        /** Records how much smaller than its batches the file of {@code segment} is, unless the segment has been removed. */
        void setSavedBytes(Segment segment, long savedBytes);
    }

    private final StorageConfig config;
    private final DiskTaskRunner bypassRunner;
    private final SegmentWriteFactory writeFactory;
    private final FlushOrder order;
    private final SegmentFileWriter writer;
    private final FileTaskQueue tasks;
    private final Runnable onSpaceFreed;
    private final LongAdder writtenBytes;
    private final LongAdder bypassedBytes;
    private final LongAdder writeCount;

    /** The first WAL position of each write in {@link #tasks}, in submission order. */
    private final ArrayDeque<Long> pendingPositions = new ArrayDeque<>();

    /** The writes in {@link #tasks} that end with a leader's block. They cost little, and must not delay this shard's own blocks. */
    private int blockWriteCount;

    private int bypassWriteCount;

    /** The lowest position of the bypass writes in progress. */
    private long bypassPosition = Long.MAX_VALUE;

    private boolean isStarted;

    SegmentFlusher(
            StorageConfig config,
            SegmentWriteFactory writeFactory,
            SegmentFileWriter writer,
            FileTaskQueue tasks,
            DiskTaskRunner bypassRunner,
            Metrics metrics,
            Runnable onSpaceFreed) {
        this.config = config;
        this.writeFactory = writeFactory;
        this.order = new FlushOrder(config.getMaxUnflushedBytes());
        this.writer = writer;
        this.tasks = tasks;
        this.bypassRunner = bypassRunner;
        this.onSpaceFreed = onSpaceFreed;
        writtenBytes =
                metrics.createCounter("segment_written_bytes_total", "Bytes of batches written to segment files");
        bypassedBytes = metrics.createCounter("wal_bypassed_bytes_total", "Bytes of batches that bypassed the WAL");
        writeCount = metrics.createCounter("segment_flushes_total", "Flushes of one log's cached batches");
    }

    void startWorker() {
        isStarted = true;
        tasks.resumeTasks();
    }

    /** During recovery: writes the batches below {@code position}, and waits for that. */
    void writeBelow(long position) {
        flushBelow(position);
        boolean hasTasks = true;
        while (hasTasks && (position == Long.MAX_VALUE || getRetainedPosition() < position)) {
            hasTasks = tasks.runDeferredTasks();
        }
    }

    /** During recovery: records that the file of the open segment of {@code log} holds all its batches. */
    void markFlushed(CachedLog log) {
        recoverIndex(log.getLastSegment(), false);
        long firstPosition = log.getTailIndex().getFirstUnflushedPosition();
        log.getTailIndex().removeAllEntries();
        order.removeBatches(log, firstPosition, log.getLastSegment().getUnsubmittedBytes());
        log.getLastSegment().markAllSubmitted();
    }

    /** At the end of recovery: submits {@link SegmentFileWriter#recoverReusedFile} for the open {@code segment}. */
    void recoverReusedFile(Segment segment) {
        long batchBytes = segment.getSubmittedSummary().getSizeBytes();
        BlockIndex blocks = segment.getBlocks();
        segment.beginWrite();
        tasks.submitWrite(
                segment.getFile(),
                // The index is complete only after the writes of the replay.
                () -> writer.recoverReusedFile(segment.getFile(), blocks == null ? batchBytes : blocks.getFileBytes()),
                segment::endWrite);
    }

    /** Submits {@link SegmentFileWriter#recoverIndex} for the open {@code segment}, at most once per index. */
    void recoverIndex(Segment segment, boolean wasClosed) {
        BlockIndex blocks = segment.getBlocks();
        if (blocks != null && segment.requestIndexRecovery()) {
            segment.beginWrite();
            tasks.submitWrite(
                    segment.getFile(),
                    () -> writer.recoverIndex(segment.getFile(), blocks, wasClosed),
                    segment::endWrite);
        }
    }

    /** Called before the batch at {@code position} is added to the tail index of {@code log}. */
    void addUnflushedBatch(CachedLog log, long position, int sizeBytes, boolean isFollower) {
        order.addBatch(log, position, sizeBytes, isFollower);
    }

    /** Flushes the batches up to the end of {@code block}: at once, unless they will bypass the WAL. */
    void addLeaderBlock(CachedLog log, SharedBlock block) {
        if (!log.getTailIndex().hasUnflushedBatches()) {
            return;
        }
        Segment segment = log.getLastSegment();
        long endOffset = block.getEndOffset();
        if (endOffset <= segment.getSubmittedSummary().getEndOffset()
                || endOffset <= log.getFlushState().getLeaderBlocksEndOffset()
                || endOffset > segment.getEndOffset()) {
            return;
        }
        writeFactory.addLeaderBlock(log, block);
        if (!isLargeWrite(log)) {
            // Even if the block was refused, this aligns the next flush with the leader's next block.
            submitWrite(log, segment, endOffset, false);
        }
    }

    /** Returns whether a write that bypasses the WAL is in progress, or is expected at the next WAL write. */
    boolean expectsBypass(CachedLog log) {
        return log.getFlushState().isBypassing() || isLargeWrite(log);
    }

    RecentBlocks getRecentBlocks() {
        return writeFactory.getRecentBlocks();
    }

    boolean hasUnflushedLogs() {
        return order.getFirstPosition() != Long.MAX_VALUE;
    }

    /** Returns the lowest WAL position of a batch whose write has not been submitted, or {@link Long#MAX_VALUE}. */
    long getFirstUnflushedPosition() {
        return order.getFirstPosition();
    }

    /** Returns the lowest WAL position of a batch that is not in its segment file yet, or {@link Long#MAX_VALUE}. */
    long getRetainedPosition() {
        long position = Math.min(getFirstUnflushedPosition(), bypassPosition);
        for (long pendingPosition : pendingPositions) {
            position = Math.min(position, pendingPosition);
        }
        return position;
    }

    /**
     * Flushes, a few at a time, the logs with an unflushed batch below {@code position}, and the oldest ones while the
     * unflushed bytes exceed their limit.
     */
    void flushBelow(long position) {
        flushBelow(position, position);
    }

    /** Like {@link #flushBelow(long)}, with a position for each role. */
    void flushBelow(long leaderPosition, long followerPosition) {
        order.raiseDuePositions(leaderPosition, followerPosition);
        flushDueLogs();
    }

    /** Like {@link #flushBelow(long)}, for the batches that are too far below the WAL's {@code sealedPosition}. */
    void flushOldBatches(long sealedPosition) {
        order.limitAge(sealedPosition);
        flushDueLogs();
    }

    void flushLog(CachedLog log) {
        if (log.getTailIndex().hasUnflushedBatches()) {
            submitWrite(log, log.getLastSegment(), log.getLastSegment().getEndOffset(), false);
        }
    }

    /**
     * Starts the writes of {@code changedLogs}, whose batches {@code wal} is about to seal. A log with enough bytes in the
     * frame is written and synced at once, and its batches bypass the WAL. Other file changes wait meanwhile.
     *
     * @return whether any batch bypasses the WAL; only then {@code onDurable} will run
     */
    boolean startWrites(List<? extends CachedLog> changedLogs, WalWriter wal, Runnable onDurable) {
        // The followers of a leader wait for its blocks.
        for (CachedLog log : changedLogs) {
            if (!log.getFlushState().isFollower()) {
                startWrite(log, wal, onDurable);
            }
        }
        for (CachedLog log : changedLogs) {
            if (log.getFlushState().isFollower()) {
                startWrite(log, wal, onDurable);
            }
        }
        return bypassWriteCount > 0;
    }

    /** Writes the remaining batches and the footer of the open segment of {@code log}. */
    void flushLastBatches(CachedLog log) {
        submitWrite(log, log.getLastSegment(), log.getLastSegment().getEndOffset(), true);
    }

    private void flushDueLogs() {
        while (pendingPositions.size() - blockWriteCount
                < (isStarted ? MAX_BACKGROUND_WRITES : FileTaskQueue.MAX_REPLAY_WRITES)) {
            CachedLog log = order.findDueLog();
            if (log == null) {
                return;
            }
            flushLog(log);
        }
    }

    private boolean isLargeWrite(CachedLog log) {
        return log.getTailIndex().getUnsealedBytes() >= config.wal().bypassBytes()
                && !log.getLastSegment().isTruncated();
    }

    private void startWrite(CachedLog log, WalWriter wal, Runnable onDurable) {
        if (!log.getTailIndex().hasUnflushedBatches()) {
            return;
        }
        Segment segment = log.getLastSegment();
        if (!isLargeWrite(log)) {
            if (segment.getUnsubmittedBytes()
                    >= config.getFlushBytes() * (log.getFlushState().isFollower() ? 2 : 1)) {
                flushLog(log);
            }
        } else if (!segment.hasPendingWrites()) {
            // With a write pending, the log is not flushed either, so that it can bypass the next frame.
            startBypassWrite(log, segment, wal, onDurable);
        }
    }

    private void submitWrite(CachedLog log, Segment segment, long endOffset, boolean isLast) {
        TailIndex tailIndex = log.getTailIndex();
        pendingPositions.add(tailIndex.hasUnflushedBatches() ? tailIndex.getFirstUnflushedPosition() : Long.MAX_VALUE);
        int addedBlockWriteCount = endOffset == log.getFlushState().getLeaderBlocksEndOffset() ? 1 : 0;
        blockWriteCount += addedBlockWriteCount;
        SegmentWrite write = createWrite(log, segment, endOffset);
        SegmentSummary summary = segment.getSubmittedSummary();
        boolean isReplayed = !isStarted;
        BlockIndex incompleteIndex = isReplayed && segment.requestIndexRecovery() ? write.blocks() : null;
        tasks.submitWrite(
                segment.getFile(),
                () -> {
                    if (incompleteIndex != null) {
                        writer.recoverIndex(write.file(), incompleteIndex, false);
                    }
                    if (isLast) {
                        writer.writeLastBatches(write, isReplayed, summary);
                    } else {
                        writer.writeBatches(write, isReplayed);
                    }
                },
                () -> {
                    completeWrite(log, segment, write);
                    pendingPositions.remove();
                    blockWriteCount -= addedBlockWriteCount;
                    flushDueLogs();
                    onSpaceFreed.run();
                });
    }

    private void startBypassWrite(CachedLog log, Segment segment, WalWriter wal, Runnable onDurable) {
        bypassedBytes.add(log.getTailIndex().getUnsealedBytes());
        long[] positions = log.getTailIndex().getUnflushedPositions();
        for (long position : positions) {
            if (position > wal.getSealedPosition()) {
                wal.bypassBatch(position);
            }
        }
        log.getFlushState().setBypassing(true);
        SegmentWrite write = createWrite(log, segment, segment.getEndOffset());
        tasks.pauseTasks();
        bypassWriteCount++;
        bypassPosition = Math.min(bypassPosition, positions[0]);
        bypassRunner.runOrStop(() -> writer.writeSyncedBatches(write), () -> {
            completeWrite(log, segment, write);
            log.getFlushState().setBypassing(false);
            if (--bypassWriteCount == 0) {
                bypassPosition = Long.MAX_VALUE;
                onDurable.run();
                tasks.resumeTasks();
            }
        });
    }

    private SegmentWrite createWrite(CachedLog log, Segment segment, long endOffset) {
        TailIndex tailIndex = log.getTailIndex();
        long firstPosition = tailIndex.hasUnflushedBatches() ? tailIndex.getFirstUnflushedPosition() : -1;
        SegmentWrite write = writeFactory.createWrite(log, segment, endOffset);
        order.removeBatches(log, firstPosition, write.getSizeBytes());
        tailIndex.limitUnsealedBytes(segment.getUnsubmittedBytes());
        segment.beginWrite();
        writtenBytes.add(write.getSizeBytes());
        writeCount.increment();
        return write;
    }

    private void completeWrite(CachedLog log, Segment segment, SegmentWrite write) {
        segment.endWrite();
        writeFactory.releaseLeaderBlocks(write);
        BlockIndex blocks = write.blocks();
        if (blocks != null) {
            long writtenBytes = Math.min(write.position() + write.getSizeBytes(), segment.getSizeBytes());
            log.setSavedBytes(segment, writtenBytes - blocks.getFileBytes());
        }
    }
}
