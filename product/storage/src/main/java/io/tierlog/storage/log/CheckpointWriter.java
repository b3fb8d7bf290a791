package io.tierlog.storage.log;

import io.tierlog.common.io.Disk;
import io.tierlog.storage.segment.SegmentFileWriter;
import io.tierlog.storage.wal.WalFiles;
import java.nio.file.Path;

/** The file operations of a checkpoint, in the order that a power loss requires. */
final class CheckpointWriter {
    private final Disk disk;
    private final Path walDirectory;
    private final WalFiles walFiles;
    private final SegmentFileWriter segmentWriter;
    private final FileTaskQueue fileTasks;
    private final DiskTaskRunner runner;
    private volatile long fileBytes;

    CheckpointWriter(
            Disk disk,
            Path walDirectory,
            WalFiles walFiles,
            SegmentFileWriter segmentWriter,
            FileTaskQueue fileTasks,
            DiskTaskRunner runner) {
        this.disk = disk;
        this.walDirectory = walDirectory;
        this.walFiles = walFiles;
        this.segmentWriter = segmentWriter;
        this.fileTasks = fileTasks;
        this.runner = runner;
    }

    /** Thread-safe. */
    long getFileBytes() {
        return fileBytes;
    }

    /** Encodes {@code copy} now, so that it does not retain replaced producer tables while the flushes finish. */
    void startEncoding(CheckpointCopy copy) {
        runner.runOrStop(
                () -> fileBytes = copy.encodePayload().stream()
                        .mapToLong(part -> part.length)
                        .sum(),
                () -> {});
    }

    /** Syncs the segment writes that have been submitted, replaces the checkpoint, and frees the WAL below {@code position}. */
    void writeCheckpoint(long position, CheckpointCopy copy, Runnable onCompletion) {
        fileTasks.submitTask(
                () -> {
                    copy.copyBlockIndexes();
                    SegmentFileWriter.UnsyncedPaths paths = segmentWriter.takeUnsyncedPaths();
                    runner.runOrStop(
                            () -> {
                                paths.syncAll(disk);
                                copy.writeFile(disk, walDirectory);
                                walFiles.recycleFiles(position);
                            },
                            onCompletion);
                },
                () -> {});
    }
}
