package io.tierlog.storage.wal;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.Histogram;
import io.tierlog.common.Metrics;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Timer;
import io.tierlog.common.io.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Appends records to the {@link TailRing} and commits them in groups, with one synced write at a time. Owned by the
 * shard's event loop. Positions are those of the ring; the files have lower ones, since they lack bypassed batches.
 */
public final class WalWriter {
    /** The owner of the logs. */
    public interface Listener {
        /** Returns the lowest position whose batch the ring must keep, or {@link Long#MAX_VALUE}. */
        long getRetainedPosition();

        /**
         * May pass batches of the frame that is about to be sealed to {@link WalWriter#bypassBatch}.
         *
         * @return false if it passed none; otherwise it runs {@code onDurable} later, when segment files hold them durably
         */
        boolean startBypassWrites(Runnable onDurable);

        /** Reports that the write of every record so far has started. */
        void onRecordsSealed();

        /** Reports that the last write is durable. */
        void onWriteCompleted();
    }

    /** The range of a frame in the ring, without padding, and its start in the files. */
    private record Frame(long startPosition, long endPosition, long filePosition) {}

    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final Worker worker;
    private final TailRing ring;
    private final ByteBuf buffer;
    private final WalFiles files;
    private final FrameCompactor compactor;
    private final long salt;
    private final Listener listener;
    private final LongAdder writeCount;
    private final LongAdder writtenBytes;
    private final Histogram writeDuration;

    /** Changes that wait for space in the ring, and how much of the first one has been appended. */
    private final ArrayDeque<byte[]> queuedChanges = new ArrayDeque<>();

    private int queuedChangeIndex;

    private long endPosition;
    private long sealedPosition;
    private long syncedPosition;
    private long minimumCachedPosition;

    /** A lower bound of the position up to which the ring may be filled. */
    private long limitPosition;

    /** The bytes that the files lack: of the sealed frames, in whole blocks, and of the frame that is being sealed. */
    private long omittedBytes;

    private long frameOmittedBytes;
    private long bodyChecksum;
    private boolean isWriteScheduled;
    private boolean isExpedited;
    private @Nullable Timer pacingTimer;
    private long syncIntervalNanos;
    private long lastWriteNanos;

    public WalWriter(
            NodeEnvironment environment,
            EventLoop loop,
            Worker worker,
            TailRing ring,
            WalFiles files,
            long salt,
            int stagingBytes,
            Listener listener) {
        this.environment = environment;
        this.loop = loop;
        this.worker = worker;
        this.ring = ring;
        this.buffer = ring.getBuffer();
        this.files = files;
        this.compactor =
                new FrameCompactor(ring, files, salt, environment.disk().allocateAlignedBuffer(stagingBytes));
        this.salt = salt;
        this.listener = listener;
        Metrics metrics = environment.metrics();
        writeCount = metrics.createCounter("wal_syncs_total", "Synced WAL writes");
        writtenBytes = metrics.createCounter("wal_written_bytes_total", "Bytes written to the WAL, with padding");
        writeDuration = metrics.createHistogram("wal_sync_seconds", "Duration of synced WAL writes");
        lastWriteNanos = environment.clock().getMonotonicNanos();
    }

    /** Continues the WAL that recovery has read into the ring. */
    public void resumeAt(WalReader.Result result) {
        endPosition = result.endPosition();
        files.setWrittenPosition(endPosition);
        sealedPosition = endPosition;
        syncedPosition = endPosition;
        minimumCachedPosition = result.minimumCachedPosition();
    }

    public void setSyncIntervalNanos(long intervalNanos) {
        syncIntervalNanos = intervalNanos;
    }

    /** Starts the write of the unsealed records without waiting for the sync interval. */
    public void expediteWrite() {
        if (endPosition == sealedPosition) {
            return;
        }
        isExpedited = true;
        if (pacingTimer != null) {
            pacingTimer.cancel();
            pacingTimer = null;
            loop.execute(this::startWrite);
        }
    }

    public long getEndPosition() {
        return endPosition;
    }

    /** Returns the position in the files that corresponds to the end position. */
    public long getFileEndPosition() {
        return endPosition - omittedBytes;
    }

    /** Returns the position at which the next frame starts. */
    public long getSealedPosition() {
        return sealedPosition;
    }

    public long getSyncedPosition() {
        return syncedPosition;
    }

    /** Returns the lowest position that the ring still holds. */
    public long getCachedPosition() {
        return Math.max(minimumCachedPosition, endPosition - ring.getCapacityBytes());
    }

    /** Returns whether the write of every record has started, so that the end position is a frame boundary. */
    public boolean isSealed() {
        return endPosition == sealedPosition && queuedChanges.isEmpty();
    }

    public boolean hasQueuedChanges() {
        return !queuedChanges.isEmpty();
    }

    /** Returns whether batches of {@code sizeBytes} in all fit, whatever their number, with {@code reserveBytes} left. */
    public boolean hasSpaceForBatches(int sizeBytes, int reserveBytes) {
        long prefixBytes = sizeBytes / (RecordBatches.HEADER_BYTES / WalFormat.BATCH_PREFIX_BYTES);
        return queuedChanges.isEmpty() && hasSpace(sizeBytes + prefixBytes + reserveBytes);
    }

    /**
     * Copies the batch at {@code sourceIndex} and gives the copy {@code baseOffset} and {@code epoch}. The caller has
     * checked {@link #hasSpaceForBatches}.
     *
     * @return the position of the copy
     */
    public long appendBatch(
            int logId, long highWatermark, ByteBuf source, int sourceIndex, long baseOffset, int epoch) {
        int sizeBytes = RecordBatches.getSizeBytes(source, sourceIndex);
        int index = beginRecord();
        buffer.setInt(index, logId);
        buffer.setInt(index + 4, (int) Math.min(baseOffset - highWatermark, Integer.MAX_VALUE));
        buffer.setBytes(index + WalFormat.BATCH_PREFIX_BYTES, source, sourceIndex, sizeBytes);
        RecordBatches.assignPosition(buffer, index + WalFormat.BATCH_PREFIX_BYTES, baseOffset, epoch);
        endRecord(index, WalFormat.BATCH_PREFIX_BYTES + sizeBytes);
        return endPosition - sizeBytes;
    }

    /** Within {@link Listener#startBypassWrites}: leaves out the body of the unsealed batch at {@code position}. */
    public void bypassBatch(long position) {
        int index = ring.getIndex(position - WalFormat.BATCH_PREFIX_BYTES);
        WalFormat.markBypassed(buffer, index);
        frameOmittedBytes += WalFormat.getCachedRecordBytes(buffer, index) - WalFormat.getRecordBytes(buffer, index);
    }

    /** Appends a change of any size other than a batch. It waits on the heap while the ring is full. */
    public void appendChange(byte[] change) {
        queuedChanges.add(change);
        appendQueuedChanges();
    }

    /** Moves waiting changes into the ring, as far as they fit. */
    public void appendQueuedChanges() {
        while (!queuedChanges.isEmpty()) {
            byte[] change = queuedChanges.element();
            int length = Math.min(change.length - queuedChangeIndex, ring.getCapacityBytes() / 8);
            if (!hasSpace(WalFormat.FRAGMENT_PREFIX_BYTES + length)) {
                return;
            }
            int index = beginRecord();
            buffer.setInt(index, WalFormat.FRAGMENT_TAG).setInt(index + 4, length);
            buffer.setInt(index + 8, change.length).setInt(index + 12, queuedChangeIndex);
            buffer.setBytes(index + WalFormat.FRAGMENT_PREFIX_BYTES, change, queuedChangeIndex, length);
            endRecord(index, WalFormat.FRAGMENT_PREFIX_BYTES + length);
            queuedChangeIndex += length;
            if (queuedChangeIndex == change.length) {
                queuedChanges.remove();
                queuedChangeIndex = 0;
            }
        }
    }

    private boolean hasSpace(long recordBytes) {
        long requiredPosition = WalFormat.alignToBlock(endPosition + WalFormat.FRAME_HEADER_BYTES + recordBytes);
        if (requiredPosition > limitPosition) {
            limitPosition = Math.min(syncedPosition, listener.getRetainedPosition()) + ring.getCapacityBytes();
        }
        return requiredPosition <= limitPosition;
    }

    private int beginRecord() {
        if (endPosition == sealedPosition) {
            endPosition += WalFormat.FRAME_HEADER_BYTES;
            bodyChecksum = 0;
            if (!isWriteScheduled) {
                isWriteScheduled = true;
                loop.execute(this::paceWrite);
            }
        }
        return ring.getIndex(endPosition);
    }

    private void endRecord(int index, int length) {
        bodyChecksum = WalFormat.updateBodyChecksum(bodyChecksum, buffer, index);
        ring.wrapRecord(index, length);
        endPosition += length;
    }

    private void paceWrite() {
        long delayNanos =
                lastWriteNanos + syncIntervalNanos - environment.clock().getMonotonicNanos();
        if (delayNanos > 0 && !isExpedited) {
            pacingTimer = loop.schedule(delayNanos, this::startWrite);
        } else {
            startWrite();
        }
    }

    private void startWrite() {
        pacingTimer = null;
        isExpedited = false;
        Frame frame = new Frame(sealedPosition, endPosition, sealedPosition - omittedBytes);
        long length = endPosition - sealedPosition;
        frameOmittedBytes = 0;
        // While changes are queued, the logs are ahead of the WAL, and replay might not create their open segments.
        boolean isCompacted = queuedChanges.isEmpty()
                && listener.startBypassWrites(() -> worker.execute(() -> writeFrame(frame, true)));
        if (!isCompacted) {
            WalFormat.writeFrameHeader(
                    buffer, ring.getIndex(sealedPosition), salt, frame.filePosition(), length, bodyChecksum);
            worker.execute(() -> writeFrame(frame, false));
        }
        long fileBytes = WalFormat.alignToBlock(length - frameOmittedBytes);
        writtenBytes.add(fileBytes);
        omittedBytes += WalFormat.alignToBlock(length) - fileBytes;
        endPosition = WalFormat.alignToBlock(endPosition);
        sealedPosition = endPosition;
        lastWriteNanos = environment.clock().getMonotonicNanos();
        if (queuedChanges.isEmpty()) {
            listener.onRecordsSealed();
        }
    }

    /** Runs on the worker. */
    private void writeFrame(Frame frame, boolean isCompacted) {
        long startNanos = environment.clock().getMonotonicNanos();
        try {
            if (isCompacted) {
                compactor.writeFrame(frame.startPosition(), frame.endPosition(), frame.filePosition());
            } else {
                files.writeRange(
                        ring, frame.startPosition(), WalFormat.alignToBlock(frame.endPosition()), frame.filePosition());
            }
        } catch (IOException e) {
            environment
                    .fatalErrorHandler()
                    .accept(new IOException("WAL write failed at position=" + frame.filePosition(), e));
            return;
        }
        writeCount.increment();
        writeDuration.recordDuration(environment.clock().getMonotonicNanos() - startNanos);
        loop.execute(this::completeWrite);
    }

    private void completeWrite() {
        syncedPosition = sealedPosition;
        listener.onWriteCompleted();
        if (endPosition == sealedPosition) {
            isWriteScheduled = false;
        } else {
            paceWrite();
        }
    }
}
