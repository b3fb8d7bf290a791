package io.tierlog.storage.log;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.Metrics;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.Disk;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Worker;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LogStore;
import io.tierlog.storage.StorageConfig;
import io.tierlog.storage.producer.ProducerSnapshot;
import io.tierlog.storage.producer.ShardProducers;
import io.tierlog.storage.segment.SegmentFileWriter;
import io.tierlog.storage.segment.SegmentIo;
import io.tierlog.storage.wal.TailRing;
import io.tierlog.storage.wal.WalFiles;
import io.tierlog.storage.wal.WalReader;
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
import java.util.function.Function;

/** The logs of one shard, with the WAL, the flusher and the checkpointer that they share. */
public final class ShardLogStore implements LogStore, LogOwner, WalWriter.Listener, WalCheckpointer.Source {
    private static final int MAX_INLINE_SNAPSHOT_ENTRIES = 4096;

    private final StorageConfig config;
    private final EventLoop loop;
    private final Disk disk;
    private final TailRing ring;
    private final WalWriter wal;
    private final SegmentFileWriter segmentWriter;
    private final SegmentFlusher flusher;
    private final SegmentAccess segmentAccess;
    private final SegmentChanges segmentChanges;
    private final CachedRange cachedRange;
    private final ShardProducers producers;
    private final Worker snapshotWorker;
    private final Path logsDirectory;
    private final boolean createsPlainFiles;
    private final WalFiles walFiles;
    private final WalCheckpointer checkpointer;
    private final WalEraser walEraser;
    private final DeferredWrites deferredWrites;
    private final LongAdder refusalCount;
    private final NavigableMap<PartitionId, DiskLocalLog> logs = new TreeMap<>();
    private final AtomicLong logBytes = new AtomicLong();
    private final AtomicLong segmentCount = new AtomicLong();
    private final List<Runnable> spaceWaiters = new ArrayList<>();

    /** What waits for the next WAL write, and for the one in progress. */
    private SyncGroup openGroup = new SyncGroup();

    private SyncGroup sealedGroup = new SyncGroup();

    private int nextLogId;
    private long nextFileId;

    /** The largest size that has been refused since the waiters last ran, or -1. */
    private int refusedBytes = -1;

    /** The position below which the last timer has flushed the leaders. */
    private long timedFlushPosition;

    private boolean isFlushScheduled;
    private boolean isStarted;

    private record SyncGroup(List<SyncGroupMember> logs, List<Runnable> tasks) {
        SyncGroup() {
            this(new ArrayList<>(), new ArrayList<>());
        }
    }

    ShardLogStore(
            NodeEnvironment environment,
            StorageConfig config,
            SegmentIo segmentIo,
            ShardThreads threads,
            ShardPaths paths,
            WalFiles walFiles,
            Checkpoint checkpoint) {
        this.config = config;
        this.loop = threads.loop();
        this.disk = environment.disk();
        this.logsDirectory = paths.logsDirectory();
        this.walFiles = walFiles;
        this.createsPlainFiles = checkpoint.hasPlainFiles();
        this.nextFileId = checkpoint.nextFileId();
        Metrics metrics = environment.metrics();
        refusalCount = metrics.createCounter("append_waits_total", "Times that the tail cache or the WAL was full");
        Function<Worker, DiskTaskRunner> createRunner = worker -> new DiskTaskRunner(
                worker,
                loop,
                error -> environment
                        .fatalErrorHandler()
                        .accept(new IOException("A write failed in " + config.directory(), error)));
        DiskTaskRunner checkpointRunner = createRunner.apply(threads.checkpointWorker());
        FileTaskQueue fileTasks = new FileTaskQueue(createRunner.apply(threads.segmentWorker()), environment.threads());
        producers = new ShardProducers(
                loop, config.producerExpiration(), config.producerStateBytes() / config.shardCount(), metrics);
        snapshotWorker = threads.checkpointWorker();
        ring = new TailRing(disk, config);
        cachedRange = new CachedRange(ring, metrics);
        wal = new WalWriter(
                environment,
                loop,
                threads.walWorker(),
                ring,
                walFiles,
                paths.salt(),
                config.segmentFiles().ioBufferBytes(),
                this);
        deferredWrites = new DeferredWrites(loop, wal::getEndPosition);
        segmentWriter = new SegmentFileWriter(segmentIo, config.segmentFiles().maxOpenFiles());
        flusher = new SegmentFlusher(
                config,
                new SegmentWriteFactory(loop, ring, metrics),
                segmentWriter,
                fileTasks,
                createRunner.apply(threads.bypassWorker()),
                metrics,
                this::handleFreedSpace);
        segmentAccess = new SegmentAccess(loop, segmentIo, flusher, fileTasks, threads.segmentWorker(), metrics);
        segmentChanges = new SegmentChanges(
                segmentIo,
                segmentWriter,
                fileTasks,
                checkpointRunner,
                environment.random(),
                task -> loop.handleCompletion(writeCheckpoint(), _ -> task.run(), environment.fatalErrorHandler()));
        checkpointer = new WalCheckpointer(
                config.wal(),
                loop,
                this,
                wal,
                walFiles,
                flusher,
                new CheckpointWriter(disk, paths.walDirectory(), walFiles, segmentWriter, fileTasks, checkpointRunner),
                metrics,
                checkpoint.walPosition());
        walEraser = new WalEraser(
                loop,
                createRunner.apply(threads.walWorker()),
                walFiles,
                segmentChanges,
                checkpointer::getDurablePosition);
    }

    /** Ends recovery: from now on the event loop owns the store. */
    public void start() {
        logs.values().forEach(DiskLocalLog::markRecovered);
        isStarted = true;
        loop.execute(() -> {
            flusher.startWorker();
            walEraser.scheduleErasure();
            scheduleBackgroundWork();
        });
    }

    /** Instead of {@link #start}: makes the segment files durable, closes all files, and returns the final state. */
    public Checkpoint syncAndClose() throws IOException {
        flusher.writeBelow(Long.MAX_VALUE);
        segmentWriter.close();
        segmentWriter.takeUnsyncedPaths().syncAll(disk);
        walFiles.close();
        return createCheckpoint();
    }

    /** Returns the live state of the logs that have a {@code logId} in the WAL. */
    @Override
    public Checkpoint createCheckpoint() {
        SortedMap<Integer, LogState> states = new TreeMap<>();
        for (DiskLocalLog log : logs.values()) {
            log.getTailIndex().compactEntries(wal.getCachedPosition());
            if (log.hasLogId()) {
                states.put(log.getLogId(), log.getState());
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

    /** Thread-safe. A new checkpoint is written beside the previous one. */
    public long getOverheadGrowthBytes() {
        return Math.max(0, config.wal().getMaxFileBytes() - walFiles.getSizeBytes())
                + checkpointer.getFileBytes()
                + segmentCount.get() * Disk.BLOCK_SIZE;
    }

    @Override
    public List<LocalLog> getLogs() {
        return List.copyOf(logs.values());
    }

    @Override
    public boolean hasLog(PartitionId partitionId) {
        return logs.containsKey(partitionId);
    }

    @Override
    public LocalLog openLog(PartitionId partitionId) {
        return logs.computeIfAbsent(partitionId, _ -> createLog(DiskLocalLog.NO_LOG_ID, createState(partitionId)));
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
            loop.execute(this::handleFreedSpace);
        }
    }

    @Override
    public void setSyncIntervalNanos(long intervalNanos) {
        wal.setSyncIntervalNanos(intervalNanos);
    }

    @Override
    public void expediteSync() {
        wal.expediteWrite();
    }

    @Override
    public void setClusterTimeMs(long timeMs) {
        producers.setClusterTimeMs(timeMs);
    }

    @Override
    public void setEstimatedTimeMs(long timeMs) {
        producers.setEstimatedTimeMs(timeMs);
    }

    @Override
    public void setFirstTrackedProducerId(long producerId) {
        producers.setFirstTrackedId(producerId);
    }

    @Override
    public void recordRefusedBatch(PartitionId partitionId, ByteBuf batch) {
        producers.recordRefusal(partitionId, batch, batch.readerIndex());
    }

    @Override
    public CompletableFuture<Void> writeCheckpoint() {
        return checkpointer.requestCheckpoint();
    }

    @Override
    public CompletableFuture<Void> eraseRemovedRecords() {
        CompletableFuture<Void> result = new CompletableFuture<>();
        loop.handleCompletion(
                checkpointer.requestCheckpoint(),
                _ -> walEraser.eraseBelow(
                        checkpointer.getDurablePosition(),
                        () -> segmentChanges.eraseRemovedSegments(() -> loop.execute(() -> result.complete(null)))),
                result::completeExceptionally);
        return result;
    }

    @Override
    public long getRetainedPosition() {
        return flusher.getRetainedPosition();
    }

    @Override
    public boolean startBypassWrites(Runnable onDurable) {
        return flusher.startWrites(openGroup.logs(), wal, onDurable);
    }

    @Override
    public void onRecordsSealed() {
        SyncGroup emptyGroup = sealedGroup;
        sealedGroup = openGroup;
        openGroup = emptyGroup;
        sealedGroup.logs().forEach(SyncGroupMember::sealPosition);
        scheduleBackgroundWork();
    }

    @Override
    public void onWriteCompleted() {
        // Every position is updated before any listener runs, since a listener may read other logs.
        sealedGroup.logs().forEach(SyncGroupMember::confirmSealedPosition);
        sealedGroup.logs().forEach(SyncGroupMember::notifySynced);
        sealedGroup.logs().clear();
        sealedGroup.tasks().forEach(Runnable::run);
        sealedGroup.tasks().clear();
        handleFreedSpace();
    }

    /** Adds a log from the checkpoint or the WAL. */
    DiskLocalLog restoreLog(int logId, LogState state) {
        DiskLocalLog log = createLog(logId, state);
        logs.put(state.getPartitionId(), log);
        nextLogId = Math.max(nextLogId, logId + 1);
        addLogBytes(state.getSizeBytes());
        addSegmentCount(state.getSegments().size());
        producers.updateTable(state);
        return log;
    }

    TailRing getRing() {
        return ring;
    }

    SegmentFlusher getFlusher() {
        return flusher;
    }

    void resumeWal(WalReader.Result replayResult) {
        wal.resumeAt(replayResult);
    }

    LogState createState(PartitionId partitionId) {
        return new LogState(partitionId, logsDirectory);
    }

    @Override
    public void removeLog(PartitionId partitionId) {
        logs.remove(partitionId);
    }

    @Override
    public int allocateLogId() {
        return nextLogId++;
    }

    @Override
    public long allocateFileId() {
        return nextFileId++;
    }

    @Override
    public boolean createsPlainFiles() {
        return createsPlainFiles;
    }

    @Override
    public void addLogBytes(long deltaBytes) {
        logBytes.setRelease(logBytes.getPlain() + deltaBytes);
    }

    @Override
    public void addSegmentCount(int deltaCount) {
        segmentCount.addAndGet(deltaCount);
    }

    @Override
    public void addChangedLog(SyncGroupMember member) {
        openGroup.logs().add(member);
    }

    @Override
    public CompletableFuture<byte[]> encodeSnapshot(ProducerSnapshot snapshot, int maxBatchCount) {
        return snapshot.getEntryCount() <= MAX_INLINE_SNAPSHOT_ENTRIES
                ? CompletableFuture.completedFuture(snapshot.encodeSnapshot(maxBatchCount))
                : Futures.completeOn(loop, snapshotWorker.submit(() -> snapshot.encodeSnapshot(maxBatchCount)));
    }

    @Override
    public void appendChange(int logId, LogChange change) {
        wal.appendChange(LogChange.encodeChange(logId, change));
        if (wal.hasQueuedChanges()) {
            flusher.flushBelow(wal.getEndPosition());
        }
    }

    @Override
    public boolean queueHighWatermarkWrite(Runnable write) {
        if (isStarted) {
            deferredWrites.addWrite(write);
        }
        return isStarted;
    }

    @Override
    public void runWhenDurable(Runnable task) {
        if (isStarted) {
            openGroup.tasks().add(task);
        } else {
            task.run();
        }
    }

    @Override
    public void onCheckpointCompleted() {
        walEraser.scheduleErasure();
        handleFreedSpace();
    }

    private void handleFreedSpace() {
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

    private DiskLocalLog createLog(int logId, LogState state) {
        return new DiskLocalLog(
                config, this, ring, wal, cachedRange, flusher, segmentAccess, segmentChanges, producers, logId, state);
    }

    private boolean hasSpace(int sizeBytes) {
        return hasRingSpace(sizeBytes)
                && wal.getFileEndPosition() - checkpointer.getDurablePosition()
                        < config.wal().getMaxBytes();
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
        flusher.flushOldBatches(wal.getSealedPosition());
        scheduleFlush();
        checkpointer.startIfDue();
    }

    /** Flushes what is unflushed now after {@code flushDelay}, and on followers after twice that. Under load, that has happened long before. */
    private void scheduleFlush() {
        if (!isFlushScheduled && flusher.hasUnflushedLogs()) {
            isFlushScheduled = true;
            long position = wal.getEndPosition();
            loop.schedule(config.segmentFiles().flushDelay(), () -> {
                isFlushScheduled = false;
                flusher.flushBelow(position, timedFlushPosition);
                timedFlushPosition = position;
                scheduleFlush();
            });
        }
    }
}
