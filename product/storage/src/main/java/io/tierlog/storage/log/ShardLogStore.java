package io.tierlog.storage.log;

import io.tierlog.common.Metrics;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LogStore;
import io.tierlog.storage.producer.ProducerTable;
import io.tierlog.storage.wal.TailRing;
import io.tierlog.storage.wal.WalFiles;
import io.tierlog.storage.wal.WalWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** The logs of one shard, with the WAL, the flusher and the checkpointer that they share. */
public final class ShardLogStore implements LogStore, WalWriter.Listener {
    /** Producers expire at most this fraction of their expiration time late. */
    private static final int EXPIRATION_STEPS = 64;

    final StorageContext context;
    final TailRing ring;
    final WalWriter wal;
    final SegmentFlusher flusher;
    final CachedRange cachedRange;
    final LongAdder cacheMissCount;
    final LongAdder damagedSegmentCount;
    long clusterTimeMs = ProducerTable.UNKNOWN_TIME;

    private final Path logsDirectory;
    private final WalFiles walFiles;
    private final WalCheckpointer checkpointer;
    private final LongAdder refusalCount;
    private final NavigableMap<PartitionId, DiskLocalLog> logs = new TreeMap<>();
    private final AtomicLong logBytes = new AtomicLong();
    private final List<Runnable> spaceWaiters = new ArrayList<>();

    /** What waits for the next WAL write, and for the one in progress. */
    private SyncGroup openGroup = new SyncGroup();

    private SyncGroup sealedGroup = new SyncGroup();
    private int nextLogId;
    private long nextFileId;
    private long nextExpirationTimeMs = Long.MIN_VALUE;

    /** The largest size that has been refused since the waiters last ran, or -1. */
    private int refusedBytes = -1;

    private boolean isFlushScheduled;
    private boolean isStarted;

    private static final class SyncGroup {
        final List<DiskLocalLog> logs = new ArrayList<>();
        final List<Runnable> tasks = new ArrayList<>();
    }

    ShardLogStore(StorageContext context, ShardPaths paths, WalFiles walFiles, Checkpoint checkpoint) {
        NodeEnvironment environment = context.environment();
        this.context = context;
        this.logsDirectory = paths.logsDirectory();
        this.walFiles = walFiles;
        this.nextFileId = checkpoint.nextFileId();
        Metrics metrics = environment.metrics();
        cacheMissCount = metrics.createCounter("tail_cache_misses_total", "Look-ups of batches that are only on disk");
        damagedSegmentCount = metrics.createCounter("segments_damaged_total", "Local segment files found damaged");
        refusalCount = metrics.createCounter("append_waits_total", "Times that the tail cache or the WAL was full");
        ring = new TailRing(environment.disk(), context.config());
        cachedRange = new CachedRange(ring);
        wal = new WalWriter(
                environment,
                context.loop(),
                context.walWorker(),
                ring,
                walFiles,
                paths.salt(),
                context.config().segmentFiles().ioBufferBytes(),
                this);
        flusher = new SegmentFlusher(context, ring, this::handleFreedSpace);
        checkpointer = new WalCheckpointer(context, this, paths.walDirectory(), walFiles, checkpoint.walPosition());
    }

    /** Ends recovery: from now on the event loop owns the store. */
    public void start() {
        logs.values().forEach(DiskLocalLog::markRecovered);
        isStarted = true;
        context.loop().execute(() -> {
            flusher.startWorker();
            scheduleBackgroundWork();
        });
    }

    /** Instead of {@link #start}: makes the segment files durable, closes all files, and returns the final state. */
    public Checkpoint syncAndClose() throws IOException {
        flusher.writeBelow(Long.MAX_VALUE);
        flusher.getWriter().close();
        flusher.getWriter().takeUnsyncedPaths().syncAll(context.environment().disk());
        walFiles.close();
        return createCheckpoint();
    }

    /** Returns the live state of the logs that the WAL knows. */
    public Checkpoint createCheckpoint() {
        SortedMap<Integer, LogState> states = new TreeMap<>();
        for (DiskLocalLog log : logs.values()) {
            log.tailIndex.compactEntries(wal.getCachedPosition());
            if (log.hasLogId()) {
                states.put(log.getLogId(), log.state);
            }
        }
        return new Checkpoint(wal.getFileEndPosition(), nextFileId, states);
    }

    /** Thread-safe. */
    public long getLogBytes() {
        return logBytes.get();
    }

    /** Thread-safe. */
    public long getOverheadBytes() {
        return walFiles.getSizeBytes() + checkpointer.getFileBytes();
    }

    @Override
    public List<LocalLog> getLogs() {
        return List.copyOf(logs.values());
    }

    @Override
    public LocalLog openLog(PartitionId partitionId) {
        return logs.computeIfAbsent(
                partitionId, _ -> new DiskLocalLog(this, DiskLocalLog.NO_LOG_ID, createState(partitionId)));
    }

    @Override
    public int getAppendLimitBytes() {
        return ring.getCapacityBytes() / 2;
    }

    @Override
    public boolean hasAppendCapacity(int sizeBytes) {
        if (sizeBytes > getAppendLimitBytes()) {
            throw new IllegalArgumentException("sizeBytes=%d can never fit: the limit is half of tailCacheBytes=%d"
                    .formatted(sizeBytes, ring.getCapacityBytes()));
        }
        if (hasSpace(sizeBytes)) {
            return true;
        }
        if (refusedBytes < 0) {
            refusalCount.increment();
        }
        refusedBytes = Math.max(refusedBytes, sizeBytes);
        flushForRefusedAppend();
        return false;
    }

    @Override
    public void runWhenSpaceIsFreed(Runnable task) {
        spaceWaiters.add(task);
        if (spaceWaiters.size() == 1) {
            context.loop().execute(this::handleFreedSpace);
        }
    }

    @Override
    public void setSyncIntervalNanos(long intervalNanos) {
        wal.setSyncIntervalNanos(intervalNanos);
    }

    @Override
    public void setClusterTimeMs(long timeMs) {
        clusterTimeMs = timeMs;
        if (timeMs >= nextExpirationTimeMs) {
            long expirationMs = context.config().producerExpiration().toMillis();
            nextExpirationTimeMs = timeMs + expirationMs / EXPIRATION_STEPS;
            for (DiskLocalLog log : logs.values()) {
                log.state.producers.expireProducers(timeMs, expirationMs, log.state.highWatermark);
            }
        }
    }

    @Override
    public CompletableFuture<Void> writeCheckpoint() {
        return checkpointer.requestCheckpoint();
    }

    @Override
    public long getRetainedPosition() {
        return flusher.getRetainedPosition();
    }

    @Override
    public boolean startBypassWrites(Runnable onDurable) {
        return flusher.startWrites(openGroup.logs, wal, onDurable);
    }

    @Override
    public void onRecordsSealed() {
        SyncGroup emptyGroup = sealedGroup;
        sealedGroup = openGroup;
        openGroup = emptyGroup;
        sealedGroup.logs.forEach(DiskLocalLog::sealPosition);
        scheduleBackgroundWork();
    }

    @Override
    public void onWriteCompleted() {
        // Every position is updated before any listener runs, since a listener may look at other logs.
        sealedGroup.logs.forEach(DiskLocalLog::confirmSealedPosition);
        sealedGroup.logs.forEach(DiskLocalLog::notifySynced);
        sealedGroup.logs.clear();
        sealedGroup.tasks.forEach(Runnable::run);
        sealedGroup.tasks.clear();
        handleFreedSpace();
    }

    /** Adds a log that the checkpoint or the WAL names. */
    DiskLocalLog restoreLog(int logId, LogState state) {
        DiskLocalLog log = new DiskLocalLog(this, logId, state);
        logs.put(state.partitionId, log);
        nextLogId = Math.max(nextLogId, logId + 1);
        addLogBytes(state.sizeBytes);
        return log;
    }

    LogState createState(PartitionId partitionId) {
        return new LogState(partitionId, logsDirectory);
    }

    void removeLog(PartitionId partitionId) {
        logs.remove(partitionId);
    }

    int allocateLogId() {
        return nextLogId++;
    }

    /** Replay allocates the same ids as the original run, because it creates the same segments in the same order. */
    long allocateFileId() {
        return nextFileId++;
    }

    void addLogBytes(long deltaBytes) {
        logBytes.setRelease(logBytes.getPlain() + deltaBytes);
    }

    void addChangedLog(DiskLocalLog log) {
        openGroup.logs.add(log);
    }

    void appendChange(int logId, LogChange change) {
        wal.appendChange(LogChange.encodeChange(logId, change));
        if (wal.hasQueuedChanges()) {
            flusher.flushBelow(wal.getEndPosition());
        }
    }

    /** Runs {@code task} when the change that has just been appended is durable; during replay, at once. */
    void runWhenDurable(Runnable task) {
        if (isStarted) {
            openGroup.tasks.add(task);
        } else {
            task.run();
        }
    }

    void handleFreedSpace() {
        checkpointer.continueIfFlushed();
        wal.appendQueuedChanges();
        if (refusedBytes < 0 && spaceWaiters.isEmpty()) {
            return;
        }
        if (!hasSpace(Math.max(0, refusedBytes))) {
            flushForRefusedAppend();
            return;
        }
        refusedBytes = -1;
        List<Runnable> waiters = List.copyOf(spaceWaiters);
        spaceWaiters.clear();
        waiters.forEach(Runnable::run);
    }

    private boolean hasSpace(int sizeBytes) {
        return hasRingSpace(sizeBytes)
                && wal.getFileEndPosition() - checkpointer.getDurablePosition()
                        < context.config().wal().getMaxBytes();
    }

    /** The reserve leaves capacity for the epoch markers and other changes that a caller makes between its check and its append. */
    private boolean hasRingSpace(int sizeBytes) {
        return wal.hasSpaceForBatches(sizeBytes, ring.getCapacityBytes() / 8);
    }

    /** While appends wait only for a checkpoint, flushes beyond its position would just slow its syncs. */
    private void flushForRefusedAppend() {
        flusher.flushBelow(
                hasRingSpace(Math.max(0, refusedBytes)) ? checkpointer.getFlushPosition() : wal.getSealedPosition());
    }

    private void scheduleBackgroundWork() {
        flusher.flushBelow(wal.getEndPosition() - context.config().getMaxUnflushedBytes() * 5 / 2);
        scheduleFlush();
        checkpointer.startIfDue();
    }

    /** Flushes what is unflushed now after {@code flushDelay}. Under load, that has happened long before. */
    private void scheduleFlush() {
        if (!isFlushScheduled && flusher.hasUnflushedLogs()) {
            isFlushScheduled = true;
            long position = wal.getEndPosition();
            context.loop().schedule(context.config().segmentFiles().flushDelay(), () -> {
                isFlushScheduled = false;
                flusher.flushBelow(position);
                scheduleFlush();
            });
        }
    }
}
