package io.tierlog.storage.log;

import io.netty.buffer.ByteBuf;
import io.tierlog.storage.SegmentRepair;
import io.tierlog.storage.segment.SegmentReplacement;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a segment's replacement to a temporary file, and renames it in order with the shard's other file changes. */
final class FileRepair implements SegmentRepair {
    private static final Logger LOG = LoggerFactory.getLogger(FileRepair.class);

    private final ShardLogStore store;
    private final Segment segment;
    private final int generation;
    private final SegmentReplacement replacement;
    private boolean isCancelled;
    private boolean isRenaming;

    FileRepair(ShardLogStore store, LogState state, Segment segment) {
        this.store = store;
        this.segment = segment;
        this.generation = segment.file.getGeneration();
        long repairId = store.context.environment().random().nextLong();
        Path path = state.directory.resolve(segment.file.getName() + "." + Long.toHexString(repairId) + ".tmp");
        this.replacement = new SegmentReplacement(store.context.segmentIo(), path, segment.summary.copyTotals());
        this.isCancelled = !segment.isClosed || !segment.equals(state.findSegment(segment.getStartOffset()));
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
            runOnWorker(replacement::finishFile, result, () -> replaceFile(result));
        }
        return result;
    }

    @Override
    public void abortRepair() {
        isCancelled = true;
        if (!isRenaming) {
            store.context.runOrStop(store.context.checkpointWorker(), replacement::discardFile, () -> {});
        }
    }

    private void replaceFile(CompletableFuture<Void> result) {
        if (isObsolete()) {
            failRepair(result, createObsoleteException());
            return;
        }
        isRenaming = true;
        store.flusher.runInOrder(
                () -> store.flusher.getWriter().replaceFile(segment.file, replacement.getPath()), () -> {
                    // A reader of the old file must not report its damage again.
                    segment.file.invalidateReaders();
                    segment.isDamaged = false;
                    LOG.info("Repaired segment file {}", segment.getPath());
                    result.complete(null);
                });
    }

    private void runOnWorker(StorageContext.DiskTask task, CompletableFuture<Void> result, Runnable onSuccess) {
        CompletableFuture<Boolean> completion = store.context.checkpointWorker().submit(() -> {
            task.run();
            return true;
        });
        store.context.loop().handleCompletion(completion, _ -> onSuccess.run(), error -> failRepair(result, error));
    }

    private void failRepair(CompletableFuture<Void> result, Throwable error) {
        abortRepair();
        result.completeExceptionally(error);
    }

    private boolean isObsolete() {
        return isCancelled || segment.file.getGeneration() != generation;
    }

    private IOException createObsoleteException() {
        return new IOException("The repair of %s has been aborted, or the segment is open, removed or replaced"
                .formatted(segment.getPath()));
    }
}
