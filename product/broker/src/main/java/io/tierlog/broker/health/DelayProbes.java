package io.tierlog.broker.health;

import io.tierlog.common.io.Clock;
import io.tierlog.common.io.Disk;
import io.tierlog.common.io.DiskFile;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Threads;
import io.tierlog.common.io.Worker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the pauses of the process and the sync time of its disk. The probes have their own threads and a constant size, so
 * a busy shard does not lengthen them. The state belongs to the probes' loop; the package's methods are thread-safe.
 */
final class DelayProbes {
    private static final Logger LOG = LoggerFactory.getLogger(DelayProbes.class);
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    private static final int WINDOW_TICKS = 40;
    private static final int TICKS_PER_SYNC = 8;

    /** A tick that is less late than this has only waited for a busy processor. */
    private static final long MIN_PAUSE_MS = 30;

    private final Clock clock;
    private final Disk disk;
    private final Path probePath;
    private final EventLoop loop;
    private final Worker worker;
    private final ByteBuffer block;
    private final long[] pausesMs = new long[WINDOW_TICKS];
    private final long[] syncsMs = new long[WINDOW_TICKS / TICKS_PER_SYNC];
    private int tickIndex;
    private boolean enabled;
    private boolean tickScheduled;
    private boolean syncing;
    private long syncStartNanos;
    private long lastSyncMs;
    private volatile int pausedMs;
    private volatile int medianSyncMs;

    DelayProbes(NodeEnvironment environment, Path dataDirectory) {
        clock = environment.clock();
        disk = environment.disk();
        probePath = dataDirectory.resolve("sync-probe");
        loop = environment.threads().createEventLoop("pause-probe");
        worker = environment.threads().createWorker("sync-probe", 1, Threads.Priority.LIVE);
        block = disk.allocateAlignedBuffer(Disk.BLOCK_SIZE);
    }

    /** Starts or stops the probes. Stopped probes report 0. */
    void setEnabled(boolean isEnabled) {
        loop.execute(() -> {
            enabled = isEnabled;
            if (enabled && !tickScheduled) {
                scheduleTick();
            }
        });
    }

    int getPausedMs() {
        return pausedMs;
    }

    int getMedianSyncMs() {
        return medianSyncMs;
    }

    private void scheduleTick() {
        tickScheduled = true;
        long dueNanos = clock.getMonotonicNanos() + TICK_NANOS;
        loop.schedule(TICK_NANOS, () -> handleTick(measureElapsedMs(dueNanos)));
    }

    private void handleTick(long lateMs) {
        tickScheduled = false;
        if (enabled) {
            scheduleTick();
            tickIndex = (tickIndex + 1) % WINDOW_TICKS;
            pausesMs[tickIndex] = lateMs >= MIN_PAUSE_MS ? lateMs : 0;
            if (tickIndex % TICKS_PER_SYNC != 0) {
                return;
            }
            sampleSync();
        } else {
            Arrays.fill(pausesMs, 0);
            Arrays.fill(syncsMs, 0);
            lastSyncMs = 0;
        }
        pausedMs = Math.clamp(Arrays.stream(pausesMs).sum(), 0, Integer.MAX_VALUE);
        medianSyncMs = Math.clamp(Arrays.stream(syncsMs).sorted().toArray()[syncsMs.length / 2], 0, Integer.MAX_VALUE);
    }

    /** A write that is still running counts with its duration so far. */
    private void sampleSync() {
        syncsMs[tickIndex / TICKS_PER_SYNC] = syncing ? measureElapsedMs(syncStartNanos) : lastSyncMs;
        if (syncing) {
            return;
        }
        syncing = true;
        syncStartNanos = clock.getMonotonicNanos();
        loop.handleCompletion(worker.submit(this::timeSyncedWrite), this::completeSync, failure -> {
            // The storage reports a full or failed disk.
            LOG.debug("Cannot write path={}", probePath, failure);
            completeSync(0);
        });
    }

    private void completeSync(long durationMs) {
        syncing = false;
        lastSyncMs = durationMs;
    }

    private long timeSyncedWrite() throws IOException {
        try (DiskFile file = disk.openFile(probePath, Disk.Mode.WRITE_DIRECT_SYNCED)) {
            file.write(block.clear(), 0);
        }
        return measureElapsedMs(syncStartNanos);
    }

    private long measureElapsedMs(long startNanos) {
        return TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos() - startNanos);
    }
}
