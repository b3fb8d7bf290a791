package io.tierlog.storage.log;

import io.netty.buffer.ByteBuf;
import io.tierlog.storage.SegmentRepair;
import io.tierlog.storage.segment.SegmentFileWriter;
import io.tierlog.storage.segment.SegmentReplacement;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a segment's replacement to a temporary file, and renames it in order with the shard's other file changes. */
final class FileRepair implements SegmentRepair {
    private static final Logger LOG = LoggerFactory.getLogger(FileRepair.class);

    private final DiskTaskRunner runner;
    private final FileTaskQueue fileTasks;
    private final SegmentFileWriter writer;
    private final Segment segment;
    private final Executor afterCheckpoint;

    /** Receives the stored size of the new file. */
    private final LongConsumer onReplaced;

    private final int generation;
    private final SegmentReplacement replacement;
    private boolean isCancelled;
    private boolean isRenaming;

    FileRepair(
            DiskTaskRunner runner,
            FileTaskQueue fileTasks,
            SegmentFileWriter writer,
            Segment segment,
            Executor afterCheckpoint,
            LongConsumer onReplaced,
            SegmentReplacement replacement,
            boolean isRepairable) {
        this.afterCheckpoint = afterCheckpoint;
        this.onReplaced = onReplaced;
        this.runner = runner;
        this.fileTasks = fileTasks;
        this.writer = writer;
        this.segment = segment;
        this.generation = segment.getFile().getGeneration();
        this.replacement = replacement;
        this.isCancelled = !isRepairable;
    }

    @Override
    public CompletableFuture<Void> appendBatches(ByteBuf batches) {
        if (isObsolete()) {
            batches.release();
            return CompletableFuture.failedFuture(createObsoleteException());
        }
        CompletableFuture<Void> result = new CompletableFuture<>();
        runOnWorker(
                () -> {
                    try {
                        replacement.appendBatches(batches);
                    } finally {
                        batches.release();
                    }
                },
                result,
                () -> result.complete(null));
        return result;
    }

    @Override
    public CompletableFuture<Void> commitRepair() {
        CompletableFuture<Void> result = new CompletableFuture<>();
        if (isObsolete()) {
            failRepair(result, createObsoleteException());
        } else {
            runOnWorker(replacement::finishFile, result, () -> verifyFile(result));
        }
        return result;
    }

    @Override
    public void abortRepair() {
        isCancelled = true;
        if (!isRenaming) {
            runner.runOrStop(replacement::discardFile, () -> {});
        }
    }

    /** A disk that cannot read what it has just written stops the node, whose partitions then get other leaders. */
    private void verifyFile(CompletableFuture<Void> result) {
        runner.runOrStop(
                () -> {
                    try {
                        replacement.readFirstBlock();
                    } catch (FileSystemException _) {
                        // A file that cannot be opened proves nothing: an abort may have deleted it.
                    }
                },
                // A checkpoint in which the segment is open has the block index of the old file.
                () -> afterCheckpoint.execute(() -> replaceFile(result)));
    }

    private void replaceFile(CompletableFuture<Void> result) {
        if (isObsolete()) {
            failRepair(result, createObsoleteException());
            return;
        }
        isRenaming = true;
        fileTasks.submitTask(() -> writer.replaceFile(segment.getFile(), replacement.getPath()), () -> {
            segment.markRepaired();
            onReplaced.accept(replacement.getStoredBytes());
            LOG.info("Repaired segment file {}", segment.getPath());
            result.complete(null);
        });
    }

    private void runOnWorker(DiskTask task, CompletableFuture<Void> result, Runnable onSuccess) {
        runner.runOrFail(task, onSuccess, error -> failRepair(result, error));
    }

    private void failRepair(CompletableFuture<Void> result, Throwable error) {
        abortRepair();
        result.completeExceptionally(error);
    }

    private boolean isObsolete() {
        return isCancelled || segment.getFile().getGeneration() != generation;
    }

    private IOException createObsoleteException() {
        return new IOException("The repair of %s has been aborted, or the segment is open, removed or replaced"
                .formatted(segment.getPath()));
    }
}
