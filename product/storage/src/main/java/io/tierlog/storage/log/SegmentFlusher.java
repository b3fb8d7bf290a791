package io.tierlog.storage.log;

import io.tierlog.common.Metrics;
import io.tierlog.storage.StorageConfig;
import io.tierlog.storage.segment.BlockIndex;
import io.tierlog.storage.segment.SegmentFileWriter;
import io.tierlog.storage.segment.SegmentSummary;
import io.tierlog.storage.segment.SegmentWrite;
import io.tierlog.storage.wal.TailRing;
import io.tierlog.storage.wal.WalWriter;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * Decides when cached batches are written to segment files, and orders all file changes of a shard. A log is flushed when
 * it has enough for a large write, when its oldest unflushed batch is too old, and when its segment closes. Under load,
 * each WAL write is followed by flushes of about its size, so that no burst delays the next one. Owned by the shard's
 * event loop.
 */
final class SegmentFlusher {
    /** Flushes by age keep the queue short, so that a reader's flush does not wait long. */
    private static final int MAX_BACKGROUND_WRITES = 4;

    /** What a flush needs of one log. */
    interface CachedLog {
        TailIndex getTailIndex();

        Segment getLastSegment();

        /** Records how much smaller than its batches the file of {@code segment} is, unless the segment has been removed. */
        void setSavedBytes(Segment segment, long savedBytes);
    }

    private final StorageConfig config;
    private final DiskTaskRunner bypassRunner;
    private final TailRing ring;
    private final SegmentFileWriter writer;
    private final FileTaskQueue tasks;
    private final Runnable onSpaceFreed;
    private final LongAdder writtenBytes;
    private final LongAdder bypassedBytes;
    private final LongAdder writeCount;

    /** The logs with unflushed batches, in the order of their first ones. */
    private final LinkedHashSet<CachedLog> unflushedLogs = new LinkedHashSet<>();

    /** The first WAL position of each write in {@link #tasks}, in submission order. */
    private final ArrayDeque<Long> pendingPositions = new ArrayDeque<>();

    private long unflushedBytes;
    private long flushBelowPosition;
    private int bypassWriteCount;

    /** The lowest position of the bypass writes in progress. */
    private long bypassPosition = Long.MAX_VALUE;

    private boolean isStarted;

    SegmentFlusher(
            StorageConfig config,
            TailRing ring,
            SegmentFileWriter writer,
            FileTaskQueue tasks,
            DiskTaskRunner bypassRunner,
            Metrics metrics,
            Runnable onSpaceFreed) {
        this.config = config;
        this.ring = ring;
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
        takeUnflushedBytes(log, log.getLastSegment());
        log.getTailIndex().removeAllEntries();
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

    /** Called before a batch is added to the tail index of {@code log}. */
    void addUnflushedBatch(CachedLog log, int sizeBytes) {
        unflushedBytes += sizeBytes;
        if (!log.getTailIndex().hasUnflushedBatches()) {
            unflushedLogs.add(log);
        }
    }

    boolean hasUnflushedLogs() {
        return !unflushedLogs.isEmpty();
    }

    /** Returns the lowest WAL position of a batch whose write has not been submitted, or {@link Long#MAX_VALUE}. */
    long getFirstUnflushedPosition() {
        return unflushedLogs.isEmpty()
                ? Long.MAX_VALUE
                : unflushedLogs.getFirst().getTailIndex().getFirstUnflushedPosition();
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
        flushBelowPosition = Math.max(flushBelowPosition, position);
        while (pendingPositions.size() < (isStarted ? MAX_BACKGROUND_WRITES : FileTaskQueue.MAX_REPLAY_WRITES)
                && (getFirstUnflushedPosition() < flushBelowPosition
                        || (isStarted && unflushedBytes > config.getMaxUnflushedBytes()))) {
            flushLog(unflushedLogs.getFirst());
        }
    }

    void flushLog(CachedLog log) {
        if (log.getTailIndex().hasUnflushedBatches()) {
            submitWrite(log, log.getLastSegment(), false);
        }
    }

    /**
     * Starts the writes of {@code changedLogs}, whose batches {@code wal} is about to seal. A log with enough bytes in the
     * frame is written and synced at once, and its batches bypass the WAL. Other file changes wait meanwhile.
     *
     * @return whether any batch bypasses the WAL; only then {@code onDurable} will run
     */
    boolean startWrites(List<? extends CachedLog> changedLogs, WalWriter wal, Runnable onDurable) {
        for (CachedLog log : changedLogs) {
            if (!log.getTailIndex().hasUnflushedBatches()) {
                continue;
            }
            Segment segment = log.getLastSegment();
            if (log.getTailIndex().getUnsealedBytes() < config.wal().bypassBytes() || segment.isTruncated()) {
                if (segment.getUnsubmittedBytes() >= config.getFlushBytes()) {
                    flushLog(log);
                }
            } else if (!segment.hasPendingWrites()) {
                // With a write pending, the log is not flushed either, so that it can bypass the next frame.
                startBypassWrite(log, segment, wal, onDurable);
            }
        }
        return bypassWriteCount > 0;
    }

    /** Writes the remaining batches and the footer of the open segment of {@code log}. */
    void flushLastBatches(CachedLog log) {
        submitWrite(log, log.getLastSegment(), true);
    }

    private void submitWrite(CachedLog log, Segment segment, boolean isLast) {
        long[] positions = log.getTailIndex().takeUnflushedPositions();
        SegmentWrite write = createWrite(log, segment, positions);
        SegmentSummary summary = segment.getSubmittedSummary();
        boolean isReplayed = !isStarted;
        BlockIndex incompleteIndex = isReplayed && segment.requestIndexRecovery() ? write.blocks() : null;
        pendingPositions.add(positions.length == 0 ? Long.MAX_VALUE : positions[0]);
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
                    flushBelow(flushBelowPosition);
                    onSpaceFreed.run();
                });
    }

    private void startBypassWrite(CachedLog log, Segment segment, WalWriter wal, Runnable onDurable) {
        bypassedBytes.add(log.getTailIndex().getUnsealedBytes());
        long[] positions = log.getTailIndex().takeUnflushedPositions();
        for (long position : positions) {
            if (position > wal.getSealedPosition()) {
                wal.bypassBatch(position);
            }
        }
        SegmentWrite write = createWrite(log, segment, positions);
        tasks.pauseTasks();
        bypassWriteCount++;
        bypassPosition = Math.min(bypassPosition, positions[0]);
        bypassRunner.runOrStop(() -> writer.writeSyncedBatches(write), () -> {
            completeWrite(log, segment, write);
            if (--bypassWriteCount == 0) {
                bypassPosition = Long.MAX_VALUE;
                onDurable.run();
                tasks.resumeTasks();
            }
        });
    }

    private SegmentWrite createWrite(CachedLog log, Segment segment, long[] positions) {
        SegmentSummary previous = segment.getSubmittedSummary();
        long sizeBytes = takeUnflushedBytes(log, segment);
        segment.beginWrite();
        writtenBytes.add(sizeBytes);
        writeCount.increment();
        return new SegmentWrite(
                segment.getFile(),
                segment.getBlocks(),
                previous.getSizeBytes(),
                previous.getChecksum(),
                sizeBytes,
                ring.getBatches(positions));
    }

    private static void completeWrite(CachedLog log, Segment segment, SegmentWrite write) {
        segment.endWrite();
        BlockIndex blocks = write.blocks();
        if (blocks != null) {
            long writtenBytes = Math.min(write.position() + write.sizeBytes(), segment.getSizeBytes());
            log.setSavedBytes(segment, writtenBytes - blocks.getFileBytes());
        }
    }

    /** Counts all batches of {@code segment} as submitted, and returns the size of those that were not. */
    private long takeUnflushedBytes(CachedLog log, Segment segment) {
        long sizeBytes = segment.getUnsubmittedBytes();
        segment.markAllSubmitted();
        unflushedLogs.remove(log);
        unflushedBytes -= sizeBytes;
        return sizeBytes;
    }
}
