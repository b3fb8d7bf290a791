package io.tierlog.storage.segment;

import io.tierlog.common.io.Disk;
import io.tierlog.common.io.DiskFile;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Threads;
import io.tierlog.common.io.Worker;
import io.tierlog.storage.StorageConfig;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of removed segments of one data directory. A new segment overwrites one of them if it can: an overwrite
 * allocates no blocks, its sync commits no metadata, and nothing is discarded. The others are deleted on a thread of their
 * own, because a deletion takes time in proportion to the file's size. Thread-safe.
 */
public final class SpareFiles {
    private static final Logger LOG = LoggerFactory.getLogger(SpareFiles.class);

    /** Spare blocks take at most this fraction of the file system's free space. */
    private static final int FREE_SPACE_DIVISOR = 4;

    private static final int TRUNCATION_STEP_BYTES = 4 << 20;

    private record Spare(Path path, long sizeBytes, long startOffset) {}

    private final NodeEnvironment environment;
    private final Disk disk;
    private final StorageConfig config;
    private final Path directory;
    private final EventLoop timerLoop;
    private final Worker deletionWorker;
    private final LongAdder reuseCount;

    /** Oldest first. */
    private final Set<Spare> spares = new LinkedHashSet<>();

    /** The files that the previous process has left, which are not reused. */
    private final List<Spare> inheritedSpares = new ArrayList<>();

    /** The bytes of the files in {@link #directory}, and of the ends of reused files that are not yet overwritten. */
    private final AtomicLong spareBytes = new AtomicLong();

    public SpareFiles(NodeEnvironment environment, StorageConfig config, Path directory, EventLoop timerLoop) {
        this.environment = environment;
        this.disk = environment.disk();
        this.config = config;
        this.directory = directory;
        this.timerLoop = timerLoop;
        deletionWorker = environment.threads().createWorker("file-deletion", 1, Threads.Priority.BACKGROUND);
        reuseCount = environment
                .metrics()
                .createCounter("segment_files_reused_total", "New segments that overwrote the file of a deleted one");
    }

    /** Lists the files that the previous process has left, and deletes them after {@code spareExpiration}. */
    public void expireExistingFiles() throws IOException {
        for (String name : disk.listDirectory(directory)) {
            Path path = directory.resolve(name);
            Spare spare = new Spare(path, disk.getFileSize(path), -1);
            spareBytes.addAndGet(spare.sizeBytes());
            inheritedSpares.add(spare);
        }
        runAfterExpiration(() -> deleteSpares(inheritedSpares));
    }

    /** Deletes the files that the previous process has left. Blocking. */
    public synchronized void deleteInheritedFiles() throws IOException {
        for (Spare spare : inheritedSpares) {
            disk.delete(spare.path());
            spareBytes.addAndGet(-spare.sizeBytes());
        }
        inheritedSpares.clear();
    }

    /** Deletes every spare file now, and then runs {@code onCompletion} on the deleting thread. */
    public void deleteAllFiles(Runnable onCompletion) {
        deleteSpares(inheritedSpares);
        deleteSpares(spares);
        deletionWorker.execute(onCompletion);
    }

    public long getSpareBytes() {
        return spareBytes.get();
    }

    /** Returns how many more bytes spare files may take. */
    public long getRemainingBytes() {
        return Math.max(0, config.spareFiles().maxBytes() - spareBytes.get());
    }

    /**
     * Removes the file of a segment from its directory, if it exists. The removal need not survive a power loss, since
     * start-up deletes a file that reappears.
     */
    void removeFile(SegmentFile file, boolean isReusable) throws IOException {
        spareBytes.addAndGet(-file.reusedTailBytes);
        file.reusedTailBytes = 0;
        Spare spare = moveToSpareDirectory(file);
        if (spare == null) {
            disk.delete(file.getPath());
            return;
        }
        long totalBytes = spareBytes.addAndGet(spare.sizeBytes());
        if (!isReusable
                || totalBytes > config.spareFiles().maxBytes()
                || totalBytes > disk.getUsableBytes(directory) / FREE_SPACE_DIVISOR) {
            deleteSpare(spare);
            return;
        }
        // If the old name reappeared after a power loss, replay would write the old batches over the new ones.
        disk.syncDirectory(file.getDirectory());
        addSpare(spare);
        runAfterExpiration(() -> {
            if (removeSpare(spare)) {
                deleteSpare(spare);
            }
        });
    }

    /** Gives the missing {@code file} the blocks of a spare file of a suitable size, if there is one. */
    void reuseSpare(SegmentFile file) throws IOException {
        Spare spare = takeSpare(file);
        if (spare == null) {
            return;
        }
        try {
            disk.rename(spare.path(), file.getPath());
            file.reusedTailBytes = spare.sizeBytes();
            file.reusedBytes = spare.sizeBytes();
            reuseCount.increment();
        } catch (NoSuchFileException _) {
            // The operator has deleted the spare file.
            spareBytes.addAndGet(-spare.sizeBytes());
        }
    }

    /** Treats what an earlier process left after {@code endPosition}, unless it is the padding of a block, as a reused tail. */
    void recoverReusedTail(SegmentFile file, long endPosition) throws IOException {
        if (file.reusedTailBytes > 0 || !disk.exists(file.getPath())) {
            return;
        }
        long sizeBytes = disk.getFileSize(file.getPath());
        if (sizeBytes > endPosition && sizeBytes != Math.ceilDiv(endPosition, Disk.BLOCK_SIZE) * Disk.BLOCK_SIZE) {
            file.reusedBytes = sizeBytes;
            file.reusedTailBytes = sizeBytes - endPosition;
            spareBytes.addAndGet(file.reusedTailBytes);
        }
    }

    /** Records that {@code file} is written up to {@code endPosition}, which is {@link Long#MAX_VALUE} if it is complete. */
    void recordOverwrite(SegmentFile file, long endPosition) {
        long tailBytes = Math.clamp(file.reusedBytes - endPosition, 0, file.reusedTailBytes);
        spareBytes.addAndGet(tailBytes - file.reusedTailBytes);
        file.reusedTailBytes = tailBytes;
    }

    /** Cuts off the old batches at the end of a reused file. */
    void truncateReusedTail(SegmentFile file) throws IOException {
        if (file.reusedTailBytes > 0) {
            try (DiskFile diskFile = disk.openFile(file.getPath(), Disk.Mode.WRITE)) {
                truncateInSteps(diskFile, file.reusedBytes - file.reusedTailBytes);
            }
            recordOverwrite(file, Long.MAX_VALUE);
        }
    }

    /** Frees blocks a few MiB at a time: a WAL write waits for the discard request that a disk is executing. */
    static void truncateInSteps(DiskFile file, long sizeBytes) throws IOException {
        for (long remainingBytes = file.getSize(); remainingBytes > sizeBytes; ) {
            remainingBytes = Math.max(sizeBytes, remainingBytes - TRUNCATION_STEP_BYTES);
            file.truncate(remainingBytes);
        }
    }

    /** Returns null if the file is small or missing, or if the move fails: on a full disk only a deletion succeeds. */
    private @Nullable Spare moveToSpareDirectory(SegmentFile file) {
        try {
            long sizeBytes = disk.getFileSize(file.getPath());
            if (sizeBytes < config.spareFiles().minFileBytes()) {
                return null;
            }
            Path path = directory.resolve(environment.generateId() + ".spare");
            disk.createDirectories(directory);
            disk.rename(file.getPath(), path);
            return new Spare(path, sizeBytes, file.getStartOffset());
        } catch (IOException _) {
            return null;
        }
    }

    /** The start offsets must differ, so that after a lost write the old batches fail the reader's check of offsets. */
    private synchronized @Nullable Spare takeSpare(SegmentFile file) {
        for (Spare spare : spares) {
            if (spare.sizeBytes() / 2 <= file.getExpectedBytes()
                    && spare.sizeBytes() >= file.getExpectedBytes() / 2
                    && spare.startOffset() != file.getStartOffset()) {
                spares.remove(spare);
                return spare;
            }
        }
        return null;
    }

    private synchronized void addSpare(Spare spare) {
        spares.add(spare);
    }

    private synchronized boolean removeSpare(Spare spare) {
        return spares.remove(spare);
    }

    private synchronized void deleteSpares(Collection<Spare> selectedSpares) {
        selectedSpares.forEach(this::deleteSpare);
        selectedSpares.clear();
    }

    private void runAfterExpiration(Runnable task) {
        timerLoop.execute(() -> timerLoop.schedule(config.spareFiles().expiration(), task));
    }

    private void deleteSpare(Spare spare) {
        deletionWorker.execute(() -> {
            try {
                try (DiskFile file = disk.openFile(spare.path(), Disk.Mode.WRITE)) {
                    truncateInSteps(file, 0);
                }
                disk.delete(spare.path());
                spareBytes.addAndGet(-spare.sizeBytes());
            } catch (IOException e) {
                LOG.warn("Cannot delete path={}; the next start tries again: {}", spare.path(), e.toString());
            }
        });
    }
}
