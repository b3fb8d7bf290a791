package io.tierlog.storage.log;

import io.tierlog.common.LogPosition;
import io.tierlog.common.Metrics;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Worker;
import io.tierlog.storage.segment.SegmentFileReader;
import io.tierlog.storage.segment.SegmentIo;
import io.tierlog.storage.segment.SegmentSummary;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens readers of one shard's segment files, and plans truncations with them. Owned by the shard's event loop. */
final class SegmentAccess {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentAccess.class);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
    private static final Duration WARNING_INTERVAL = Duration.ofSeconds(10);

    /** What a read needs of one log. */
    interface ReadableLog extends SegmentFlusher.CachedLog {
        LogState getState();

        void notifyDamaged(Segment segment);
    }

    private final EventLoop loop;
    private final SegmentIo segmentIo;
    private final SegmentFlusher flusher;
    private final FileTaskQueue fileTasks;
    private final Worker segmentWorker;
    private final LongAdder damagedSegmentCount;
    private boolean isWarningSuppressed;

    SegmentAccess(
            EventLoop loop,
            SegmentIo segmentIo,
            SegmentFlusher flusher,
            FileTaskQueue fileTasks,
            Worker segmentWorker,
            Metrics metrics) {
        this.loop = loop;
        this.segmentIo = segmentIo;
        this.flusher = flusher;
        this.fileTasks = fileTasks;
        this.segmentWorker = segmentWorker;
        damagedSegmentCount = metrics.createCounter("segments_damaged_total", "Local segment files found damaged");
    }

    /** See {@link LocalLog#openSegment}. */
    CompletableFuture<SegmentFileReader> openReader(ReadableLog log, Segment segment, long minEndOffset) {
        if (!segment.equals(log.getState().findSegment(segment.getStartOffset()))) {
            return CompletableFuture.failedFuture(createRemovedException(segment));
        }
        if (segment.getSubmittedSummary().getEndOffset() < Math.max(minEndOffset, segment.getStartOffset() + 1)
                && !segment.isClosed()) {
            flusher.flushLog(log);
        }
        int generation = segment.getFile().getGeneration();
        SegmentFileReader reader = new SegmentFileReader(
                segmentIo,
                segment.getFile(),
                segment.getSubmittedSummary(),
                segment.getBlocks(),
                segment.isClosed(),
                segment.hasRemovedBatches(),
                error -> loop.execute(() -> reportFailure(log, segment, generation, error)));
        if (!segment.hasPendingWrites()) {
            return CompletableFuture.completedFuture(reader);
        }
        CompletableFuture<SegmentFileReader> result = new CompletableFuture<>();
        fileTasks.submitTask(() -> {}, () -> {
            if (segment.getFile().getGeneration() == generation) {
                result.complete(reader);
            } else {
                result.completeExceptionally(createRemovedException(segment));
            }
        });
        return result;
    }

    /**
     * Passes the change that cuts the log at {@code position} to {@code onPlanned}: at once, unless the segment with the last
     * retained batch must be shortened or reopened, which needs its file.
     */
    void planTruncation(
            ReadableLog log, LogPosition position, Consumer<LogChange> onPlanned, Consumer<Throwable> onFailure) {
        LogState state = log.getState();
        Segment last = state.findSegment(position.endOffset() - 1);
        if (last == null
                || (last.getEndOffset() == position.endOffset()
                        && (!last.isClosed()
                                || state.getEpochsUpTo(position).getLast().epoch() != last.getEpoch()))) {
            onPlanned.accept(new LogChange.Truncate(position, null));
            return;
        }
        int generation = last.getFile().getGeneration();
        CompletableFuture<SegmentSummary> prefix = openReader(log, last, position.endOffset())
                .thenCompose(reader -> segmentWorker.submit(() -> reader.readPrefix(position.endOffset())));
        loop.handleCompletion(
                prefix,
                summary -> {
                    if (summary.getEndOffset() == position.endOffset()) {
                        onPlanned.accept(new LogChange.Truncate(position, summary));
                    } else {
                        onFailure.accept(new IllegalArgumentException(
                                "Cannot truncate partition=%s to %s, which is not a batch boundary"
                                        .formatted(state.getPartitionId(), position)));
                    }
                },
                error -> {
                    if (!(error instanceof IOException)) {
                        throw new IllegalStateException("Cannot truncate partition=" + state.getPartitionId(), error);
                    } else if (last.getFile().getGeneration() != generation) {
                        // The file has been repaired, or the log deleted.
                        planTruncation(log, position, onPlanned, onFailure);
                    } else if (!(error instanceof CorruptDataException)) {
                        loop.schedule(RETRY_INTERVAL, () -> planTruncation(log, position, onPlanned, onFailure));
                    } else if (last.getEndOffset() == position.endOffset()) {
                        // Only the index was needed, and it is optional.
                        onPlanned.accept(new LogChange.Truncate(
                                position, last.getSummary().copyTotals()));
                    } else {
                        onFailure.accept(error);
                    }
                });
    }

    private void reportFailure(ReadableLog log, Segment segment, int generation, IOException error) {
        if (segment.getFile().getGeneration() != generation) {
            return;
        }
        if (error instanceof CorruptDataException) {
            if (!segment.isDamaged()) {
                segment.markDamaged();
                damagedSegmentCount.increment();
                LOG.error("{}", error.getMessage());
            }
            log.notifyDamaged(segment);
        } else if (!isWarningSuppressed) {
            isWarningSuppressed = true;
            loop.schedule(WARNING_INTERVAL, () -> isWarningSuppressed = false);
            LOG.warn("{}; the file is kept, and the read is retried", error.getMessage());
        }
    }

    private static IOException createRemovedException(Segment segment) {
        return new IOException("Segment file %s has been deleted, truncated or replaced".formatted(segment.getPath()));
    }
}
