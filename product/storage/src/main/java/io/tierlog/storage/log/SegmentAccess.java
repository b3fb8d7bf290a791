package io.tierlog.storage.log;

import io.tierlog.common.LogPosition;
import io.tierlog.storage.segment.SegmentFileReader;
import io.tierlog.storage.segment.SegmentFileWriter;
import io.tierlog.storage.segment.SegmentSummary;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operations of one log that involve its segment files. Owned by the shard's event loop. */
final class SegmentAccess {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentAccess.class);

    private final ShardLogStore store;
    private final DiskLocalLog log;

    SegmentAccess(ShardLogStore store, DiskLocalLog log) {
        this.store = store;
        this.log = log;
    }

    /** See {@link LocalLog#openSegment}. */
    CompletableFuture<SegmentFileReader> openReader(Segment segment, long minEndOffset) {
        if (!segment.equals(log.state.findSegment(segment.getStartOffset()))) {
            return CompletableFuture.failedFuture(createRemovedException(segment));
        }
        if (segment.submitted.getEndOffset() < Math.max(minEndOffset, segment.getStartOffset() + 1)
                && !segment.isClosed) {
            store.flusher.flushLog(log);
        }
        int generation = segment.file.getGeneration();
        SegmentFileReader reader = new SegmentFileReader(
                store.context.segmentIo(),
                segment.file,
                segment.submitted,
                segment.isClosed,
                error -> store.context.loop().execute(() -> reportDamage(segment, generation, error)));
        if (segment.pendingWriteCount == 0) {
            return CompletableFuture.completedFuture(reader);
        }
        CompletableFuture<SegmentFileReader> result = new CompletableFuture<>();
        store.flusher.runInOrder(() -> {}, () -> {
            if (segment.file.getGeneration() == generation) {
                result.complete(reader);
            } else {
                result.completeExceptionally(createRemovedException(segment));
            }
        });
        return result;
    }

    /**
     * Passes the change that cuts the log at {@code position} to {@code onPlanned}: at once, unless {@code last}, the
     * segment with the last retained batch, must be shortened or reopened, which needs its file.
     */
    void planTruncation(
            LogPosition position,
            @Nullable Segment last,
            Consumer<LogChange> onPlanned,
            Consumer<Throwable> onFailure) {
        boolean isLastUnchanged = last == null
                || (last.getEndOffset() == position.endOffset()
                        && (!last.isClosed
                                || log.state.getEpochsUpTo(position).getLast().epoch() != last.getEpoch()));
        if (last == null || isLastUnchanged) {
            onPlanned.accept(new LogChange.Truncate(position, null));
            return;
        }
        int generation = last.file.getGeneration();
        CompletableFuture<SegmentSummary> prefix = openReader(last, position.endOffset())
                .thenCompose(
                        reader -> store.context.segmentWorker().submit(() -> reader.readPrefix(position.endOffset())));
        store.context
                .loop()
                .handleCompletion(
                        prefix,
                        summary -> {
                            if (summary.getEndOffset() == position.endOffset()) {
                                onPlanned.accept(new LogChange.Truncate(position, summary));
                            } else {
                                onFailure.accept(new IllegalArgumentException(
                                        "Cannot truncate partition=%s to %s, which is not a batch boundary"
                                                .formatted(log.getPartitionId(), position)));
                            }
                        },
                        error -> {
                            if (!(error instanceof IOException)) {
                                throw new IllegalStateException(
                                        "Cannot truncate partition=" + log.getPartitionId(), error);
                            } else if (last.file.getGeneration() != generation) {
                                // The file has been repaired, or the log deleted.
                                planTruncation(
                                        position,
                                        log.state.findSegment(position.endOffset() - 1),
                                        onPlanned,
                                        onFailure);
                            } else if (last.getEndOffset() == position.endOffset()) {
                                // Only the index was needed, and a segment can do without one.
                                onPlanned.accept(new LogChange.Truncate(position, last.summary.copyTotals()));
                            } else {
                                onFailure.accept(error);
                            }
                        });
    }

    /** Deletes the files of removed {@code segments} once the change that has just been appended is durable. */
    void deleteFiles(List<Segment> segments, boolean isReusable, boolean isLogDeleted) {
        if (segments.isEmpty() && !isLogDeleted) {
            return;
        }
        SegmentFileWriter writer = store.flusher.getWriter();
        store.runWhenDurable(() -> store.flusher.runInOrder(
                () -> {
                    for (Segment segment : segments) {
                        writer.deleteFile(segment.file, isReusable);
                    }
                    if (isLogDeleted) {
                        writer.deleteDirectoryIfEmpty(log.state.directory);
                    }
                },
                () -> {}));
    }

    private void reportDamage(Segment segment, int generation, IOException error) {
        if (segment.file.getGeneration() != generation) {
            return;
        }
        if (!segment.isDamaged) {
            segment.isDamaged = true;
            store.damagedSegmentCount.increment();
            LOG.error("{}", error.getMessage());
        }
        log.notifyDamaged(segment);
    }

    private static IOException createRemovedException(Segment segment) {
        return new IOException("Segment file %s has been deleted, truncated or replaced".formatted(segment.getPath()));
    }
}
