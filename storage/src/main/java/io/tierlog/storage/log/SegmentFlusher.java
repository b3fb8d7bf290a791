package io.tierlog.storage.log;

import io.tierlog.common.Metrics;
import io.tierlog.storage.segment.SegmentFileWriter;
import io.tierlog.storage.segment.SegmentSummary;
import io.tierlog.storage.wal.TailRing;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.concurrent.atomic.LongAdder;

/**
 * Decides when cached batches are written to segment files, and runs all file changes of a shard in order. A log is
 * flushed when it has enough for a large write, when its oldest unflushed batch is half a ring or {@code flushDelay} old,
 * and when its segment closes. Owned by the shard's event loop.
 */
final class SegmentFlusher {
    /** Flushes by age keep the queue short, so that a reader's flush does not wait long. */
    private static final int MAX_BACKGROUND_WRITES = 4;

    private final TailRing ring;
    private final SegmentFileWriter writer;
    private final FileTaskQueue tasks;
    private final Runnable onSpaceFreed;
    private final LongAdder writtenBytes;
    private final LongAdder writeCount;

    /** The logs with unflushed batches, in the order of their first ones. */
    private final LinkedHashSet<DiskReplicaLog> unflushedLogs = new LinkedHashSet<>();

    /** The first WAL position of each submitted write, in submission order. */
    private final ArrayDeque<Long> pendingPositions = new ArrayDeque<>();

    private long flushBelowPosition;

    SegmentFlusher(ShardContext context, TailRing ring, Runnable onSpaceFreed) {
        this.tasks = new FileTaskQueue(context);
        this.ring = ring;
        this.writer = new SegmentFileWriter(context.environment().disk(), context.config());
        this.onSpaceFreed = onSpaceFreed;
        Metrics metrics = context.environment().metrics();
        writtenBytes =
                metrics.createCounter("segment_written_bytes_total", "Bytes of batches written to segment files");
        writeCount = metrics.createCounter("segment_flushes_total", "Flushes of one log's cached batches");
    }

    void startWorker() {
        tasks.startWorker();
    }

    /** During recovery: writes the batches below {@code position} on the calling thread. */
    void writeBelow(long position) {
        flushBelow(position);
        boolean hasTasks = true;
        while (hasTasks && (position == Long.MAX_VALUE || getRetainedPosition() < position)) {
            hasTasks = tasks.runDeferredTask();
        }
    }

    /** Only a task of {@link #runInOrder} may use the writer. */
    SegmentFileWriter getWriter() {
        return writer;
    }

    /** Registers a log that has just received its first unflushed batch. */
    void addUnflushedLog(DiskReplicaLog log) {
        unflushedLogs.add(log);
    }

    boolean hasUnflushedLogs() {
        return !unflushedLogs.isEmpty();
    }

    /** Returns the lowest WAL position of a batch that is not in its segment file yet, or {@link Long#MAX_VALUE}. */
    long getRetainedPosition() {
        long position = getFirstUnflushedPosition();
        for (long pendingPosition : pendingPositions) {
            position = Math.min(position, pendingPosition);
        }
        return position;
    }

    /** Flushes the logs with an unflushed batch below {@code position}, a few at a time. */
    void flushBelow(long position) {
        flushBelowPosition = Math.max(flushBelowPosition, position);
        while (pendingPositions.size() < MAX_BACKGROUND_WRITES && getFirstUnflushedPosition() < flushBelowPosition) {
            flushLog(unflushedLogs.getFirst());
        }
    }

    void flushAllLogs() {
        while (!unflushedLogs.isEmpty()) {
            flushLog(unflushedLogs.getFirst());
        }
    }

    void flushLog(DiskReplicaLog log) {
        if (log.tailIndex.hasUnflushedBatches()) {
            submitWrite(log, log.state.segments.getLast(), false);
        }
    }

    /** Closes the open {@code segment} of {@code log}, and moves its index from the heap to the file. */
    void closeSegment(DiskReplicaLog log, Segment segment) {
        submitWrite(log, segment, true);
        segment.isClosed = true;
        segment.summary = segment.summary.copyTotals();
        segment.submitted = segment.summary;
    }

    /** Runs {@code task} after all earlier file changes, and then {@code onCompletion} on the event loop. */
    void runInOrder(ShardContext.DiskTask task, Runnable onCompletion) {
        tasks.submitTask(task, onCompletion);
    }

    private long getFirstUnflushedPosition() {
        return unflushedLogs.isEmpty()
                ? Long.MAX_VALUE
                : unflushedLogs.getFirst().tailIndex.getFirstUnflushedPosition();
    }

    private void submitWrite(DiskReplicaLog log, Segment segment, boolean isLast) {
        unflushedLogs.remove(log);
        long[] positions = log.tailIndex.takeUnflushedPositions();
        long filePosition = segment.submitted.getSizeBytes();
        segment.submitted = segment.summary.createView();
        SegmentSummary closedSummary = isLast ? segment.submitted : null;
        segment.pendingWriteCount++;
        pendingPositions.add(positions.length == 0 ? Long.MAX_VALUE : positions[0]);
        writtenBytes.add(segment.getSizeBytes() - filePosition);
        writeCount.increment();
        runInOrder(
                () -> writer.writeBatches(segment.file, filePosition, ring.getBatches(positions), closedSummary),
                () -> completeWrite(segment));
    }

    private void completeWrite(Segment segment) {
        segment.pendingWriteCount--;
        pendingPositions.remove();
        flushBelow(flushBelowPosition);
        onSpaceFreed.run();
    }
}
