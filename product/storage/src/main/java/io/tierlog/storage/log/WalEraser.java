package io.tierlog.storage.log;

import io.tierlog.common.io.EventLoop;
import io.tierlog.storage.wal.WalFiles;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * Overwrites with zeros what the WAL still holds one to two intervals after its checkpoint, so that a deleted record does not
 * stay on the disk of an idle shard. A busy WAL has reused its files by then, and needs no write. Owned by the shard's event loop.
 */
final class WalEraser {
    private static final Duration INTERVAL = Duration.ofSeconds(30);

    private final EventLoop loop;
    private final DiskTaskRunner walRunner;
    private final WalFiles files;
    private final SegmentChanges segmentChanges;
    private final LongSupplier checkpointPosition;
    private boolean isScheduled;

    /** {@code walRunner} must run its tasks on the thread that writes the WAL. */
    WalEraser(
            EventLoop loop,
            DiskTaskRunner walRunner,
            WalFiles files,
            SegmentChanges segmentChanges,
            LongSupplier checkpointPosition) {
        this.segmentChanges = segmentChanges;
        this.loop = loop;
        this.walRunner = walRunner;
        this.files = files;
        this.checkpointPosition = checkpointPosition;
    }

    /** Called at start-up and after each checkpoint. The timer stops after an interval without a checkpoint. */
    void scheduleErasure() {
        if (isScheduled) {
            return;
        }
        isScheduled = true;
        long position = checkpointPosition.getAsLong();
        loop.schedule(INTERVAL, () -> {
            segmentChanges.truncateReusedFiles(/* onlyIdle= */ position != checkpointPosition.getAsLong());
            eraseBelow(position, () -> {
                isScheduled = false;
                if (position != checkpointPosition.getAsLong()) {
                    scheduleErasure();
                }
            });
        });
    }

    /** Erases the frames below the checkpointed {@code position}, in steps between which the WAL is written. */
    void eraseBelow(long position, Runnable onCompletion) {
        AtomicBoolean hasMore = new AtomicBoolean();
        walRunner.runOrStop(() -> hasMore.set(files.eraseNextRange(position)), () -> {
            if (hasMore.get()) {
                eraseBelow(position, onCompletion);
            } else {
                onCompletion.run();
            }
        });
    }
}
