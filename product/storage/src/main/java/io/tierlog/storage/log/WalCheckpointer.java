package io.tierlog.storage.log;

import io.tierlog.common.Metrics;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;
import io.tierlog.storage.WalConfig;
import io.tierlog.storage.wal.WalFiles;
import io.tierlog.storage.wal.WalWriter;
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
            long ringPosition, long filePosition, CheckpointCopy copy, List<CompletableFuture<Void>> requests) {}

    /** The logs whose state is written. */
    interface Source {
        Checkpoint createCheckpoint();

        void onCheckpointCompleted();
    }

    private final WalConfig config;
    private final EventLoop loop;
    private final Source source;
    private final WalWriter wal;
    private final SegmentFlusher flusher;
    private final CheckpointWriter writer;

    private final WalFiles walFiles;
    private final LongAdder checkpointCount;
    private final List<CompletableFuture<Void>> requests = new ArrayList<>();
    private long durablePosition;
    private @Nullable Snapshot unflushedSnapshot;
    private boolean isRunning;
    private boolean isDue;
    private @Nullable Timer timer;

    WalCheckpointer(
            WalConfig config,
            EventLoop loop,
            Source source,
            WalWriter wal,
            WalFiles walFiles,
            SegmentFlusher flusher,
            CheckpointWriter writer,
            Metrics metrics,
            long position) {
        this.config = config;
        this.loop = loop;
        this.source = source;
        this.wal = wal;
        this.walFiles = walFiles;
        this.flusher = flusher;
        this.writer = writer;
        this.durablePosition = position;
        checkpointCount = metrics.createCounter("checkpoints_total", "Completed checkpoints");
    }

    /** Returns the position from which a start-up would replay the WAL. */
    long getDurablePosition() {
        return durablePosition;
    }

    /** Thread-safe. */
    long getFileBytes() {
        return writer.getFileBytes();
    }

    CompletableFuture<Void> requestCheckpoint() {
        CompletableFuture<Void> request = new CompletableFuture<>();
        requests.add(request);
        isDue = true;
        flusher.flushBelow(getFlushPosition());
        startIfDue();
        return request;
    }

    /** Called whenever the WAL may be sealed. */
    void startIfDue() {
        long walBytes = wal.getFileEndPosition() - durablePosition;
        if (isRunning) {
            return;
        }
        if ((isDue || walBytes >= config.checkpointBytes()) && wal.isSealed()) {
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
                && wal.getSyncedPosition() >= snapshot.ringPosition()
                && flusher.getFirstUnflushedPosition() >= snapshot.ringPosition()) {
            unflushedSnapshot = null;
            writer.writeCheckpoint(
                    snapshot.filePosition(),
                    snapshot.copy(),
                    () -> completeCheckpoint(snapshot.filePosition(), snapshot.requests()));
        }
    }

    private void scheduleTimer() {
        if (timer == null) {
            timer = loop.schedule(config.checkpointInterval(), () -> {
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

        CheckpointCopy copy = source.createCheckpoint().copyState();
        writer.startEncoding(copy);
        unflushedSnapshot = new Snapshot(wal.getEndPosition(), wal.getFileEndPosition(), copy, List.copyOf(requests));
        // Unless a caller waits, the flushes come at their usual pace: all at once, they would delay WAL writes.
        if (!requests.isEmpty()) {
            requests.clear();
            flusher.flushBelow(getFlushPosition());
        }
        continueIfFlushed();
    }

    private void completeCheckpoint(long position, List<CompletableFuture<Void>> servedRequests) {
        durablePosition = position;
        isRunning = false;
        checkpointCount.increment();
        startIfDue();
        source.onCheckpointCompleted();
        servedRequests.forEach(request -> request.complete(null));
    }
}
