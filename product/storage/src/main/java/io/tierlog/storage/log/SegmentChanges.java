package io.tierlog.storage.log;

import io.tierlog.storage.SegmentRepair;
import io.tierlog.storage.segment.SegmentFileWriter;
import io.tierlog.storage.segment.SegmentIo;
import io.tierlog.storage.segment.SegmentReplacement;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Deletes and repairs the segment files of one shard, in order with their writes. Owned by the shard's event loop. */
final class SegmentChanges {
    private final SegmentIo segmentIo;
    private final SegmentFileWriter writer;
    private final FileTaskQueue fileTasks;
    private final DiskTaskRunner repairRunner;
    private final RandomGenerator random;

    /** Runs a task on the event loop when a checkpoint of the current state is durable. */
    private final Executor afterCheckpoint;

    SegmentChanges(
            SegmentIo segmentIo,
            SegmentFileWriter writer,
            FileTaskQueue fileTasks,
            DiskTaskRunner repairRunner,
            RandomGenerator random,
            Executor afterCheckpoint) {
        this.afterCheckpoint = afterCheckpoint;
        this.segmentIo = segmentIo;
        this.writer = writer;
        this.fileTasks = fileTasks;
        this.repairRunner = repairRunner;
        this.random = random;
    }

    /**
     * Deletes the files of {@code segments}, whose removal is durable.
     *
     * @param obsoleteDirectory the directory of a deleted log, or null
     */
    void deleteFiles(List<Segment> segments, boolean isReusable, @Nullable Path obsoleteDirectory) {
        fileTasks.submitTask(
                () -> {
                    for (Segment segment : segments) {
                        writer.deleteFile(segment.getFile(), isReusable);
                    }
                    if (obsoleteDirectory != null) {
                        writer.deleteDirectoryIfEmpty(obsoleteDirectory);
                    }
                },
                () -> {});
    }

    /** Cuts the batches of removed segments off the reused files; with {@code onlyIdle}, off those that are hardly written. */
    void truncateReusedFiles(boolean onlyIdle) {
        fileTasks.submitTask(() -> writer.truncateReusedFiles(onlyIdle), () -> {});
    }

    /** Cuts them off all reused files, deletes the spare files, and then runs {@code onCompletion} on any thread. */
    void eraseRemovedSegments(Runnable onCompletion) {
        fileTasks.submitTask(
                () -> {
                    // First, so that no file is reused after the truncation.
                    segmentIo.spareFiles().deleteAllFiles(() -> {});
                    writer.truncateReusedFiles(false);
                },
                () -> segmentIo.spareFiles().deleteAllFiles(onCompletion));
    }

    SegmentRepair startRepair(LogState state, Segment segment, LongConsumer onReplaced) {
        Path path = state.getDirectory()
                .resolve(segment.getFile().getName() + "." + Long.toHexString(random.nextLong()) + ".tmp");
        return new FileRepair(
                repairRunner,
                fileTasks,
                writer,
                segment,
                afterCheckpoint,
                onReplaced,
                new SegmentReplacement(
                        segmentIo, segment.getFile(), path, segment.getSummary().copyTotals()),
                segment.isClosed() && segment.equals(state.findSegment(segment.getStartOffset())));
    }
}
