package io.tierlog.storage.log;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.io.Disk;
import io.tierlog.common.io.Timer;
import io.tierlog.storage.segment.SegmentFileWriter;
import io.tierlog.storage.wal.WalFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Writes one checkpoint at a time: it copies the state at a frame boundary, waits until the batches before it are flushed, syncs the changed files,
 * replaces the checkpoint file, and only then reuses WAL files. Owned by the shard's event loop.
 */
final class WalCheckpointer {
    /** A copied state. {@code ringPosition} and {@code filePosition} are the same frame boundary. */
    private record Snapshot(
            long ringPosition, long filePosition, ByteBuf payload, List<CompletableFuture<Void>> requests) {}

    private final StorageContext context;
    private final ShardLogStore store;
    private final Path walDirectory;
    private final WalFiles walFiles;
    private final LongAdder checkpointCount;
    private final List<CompletableFuture<Void>> requests = new ArrayList<>();
    private long durablePosition;
    private @Nullable Snapshot unflushedSnapshot;
    private boolean isRunning;
    private boolean isDue;
    private @Nullable Timer timer;
    private volatile int fileBytes;

    WalCheckpointer(StorageContext context, ShardLogStore store, Path walDirectory, WalFiles walFiles, long position) {
        this.context = context;
        this.store = store;
        this.walDirectory = walDirectory;
        this.walFiles = walFiles;
        this.durablePosition = position;
        checkpointCount = context.environment().metrics().createCounter("checkpoints_total", "Completed checkpoints");
    }

    /** Returns the position from which a start-up would replay the WAL. */
    long getDurablePosition() {
        return durablePosition;
    }

    /** Thread-safe. */
    long getFileBytes() {
        return fileBytes;
    }

    CompletableFuture<Void> requestCheckpoint() {
        CompletableFuture<Void> request = new CompletableFuture<>();
        requests.add(request);
        isDue = true;
        store.flusher.flushBelow(getFlushPosition());
        startIfDue();
        return request;
    }

    /** Called whenever the WAL may be sealed. */
    void startIfDue() {
        long walBytes = store.wal.getFileEndPosition() - durablePosition;
        if (isRunning) {
            return;
        }
        if ((isDue || walBytes >= context.config().wal().checkpointBytes()) && store.wal.isSealed()) {
            startCheckpoint();
        } else if (walBytes > 0 || walFiles.hasExcessFiles()) {
            scheduleTimer();
        }
    }

    /** Returns the position below which the running checkpoint waits for flushes, or 0. */
    long getFlushPosition() {
        return unflushedSnapshot == null ? 0 : unflushedSnapshot.ringPosition();
    }

    /** Called whenever a WAL write or a flush has completed. */
    void continueIfFlushed() {
        Snapshot snapshot = unflushedSnapshot;
        if (snapshot != null
                && store.wal.getSyncedPosition() >= snapshot.ringPosition()
                && store.flusher.getFirstUnflushedPosition() >= snapshot.ringPosition()) {
            unflushedSnapshot = null;
            syncAndWrite(snapshot.filePosition(), snapshot.payload(), snapshot.requests());
        }
    }

    private void scheduleTimer() {
        if (timer == null) {
            timer = context.loop().schedule(context.config().wal().checkpointInterval(), () -> {
                timer = null;
                isDue = true;
                startIfDue();
            });
        }
    }

    private void startCheckpoint() {
        isRunning = true;
        isDue = false;
        if (timer != null) {
            timer.cancel();
            timer = null;
        }

        ByteBuf payload = store.createCheckpoint().encodePayload(fileBytes + fileBytes / 4);
        fileBytes = payload.readableBytes();
        unflushedSnapshot = new Snapshot(
                store.wal.getEndPosition(), store.wal.getFileEndPosition(), payload, List.copyOf(requests));
        // Unless a caller waits, the flushes come at their usual pace: all at once, they would delay WAL writes.
        if (!requests.isEmpty()) {
            requests.clear();
            store.flusher.flushBelow(getFlushPosition());
        }
        continueIfFlushed();
    }

    private void syncAndWrite(long position, ByteBuf payload, List<CompletableFuture<Void>> servedRequests) {
        Disk disk = context.environment().disk();
        store.flusher.runInOrder(
                () -> {
                    SegmentFileWriter.UnsyncedPaths paths =
                            store.flusher.getWriter().takeUnsyncedPaths();
                    context.runOrStop(
                            context.checkpointWorker(),
                            () -> {
                                paths.syncAll(disk);
                                Checkpoint.writeFile(disk, walDirectory, payload);
                                walFiles.recycleFiles(position);
                            },
                            () -> completeCheckpoint(position, servedRequests));
                },
                () -> {});
    }

    private void completeCheckpoint(long position, List<CompletableFuture<Void>> servedRequests) {
        durablePosition = position;
        isRunning = false;
        checkpointCount.increment();
        startIfDue();
        store.handleFreedSpace();
        servedRequests.forEach(request -> request.complete(null));
    }
}
