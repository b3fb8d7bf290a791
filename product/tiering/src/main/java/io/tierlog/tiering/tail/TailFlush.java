package io.tierlog.tiering.tail;

import io.tierlog.common.io.EventLoop;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import io.tierlog.storage.TailRange;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Writes the batches of a shard's busy partitions to their segment files before a collection, which then copies the compressed blocks.
 * A failed or slow flush only makes the collection compress those batches itself. Owned by the shard's event loop.
 */
final class TailFlush {
    /** More would delay the WAL's writes. */
    private static final int MAX_CONCURRENT_FLUSHES = 3;

    private static final long TIMEOUT_NANOS = Duration.ofMillis(200).toNanos();

    private final EventLoop loop;
    private final ArrayDeque<TailCursor> queue;
    private final int blockBytes;
    private final Map<TailCursor, Long> flushedOffsets = new HashMap<>();
    private final CompletableFuture<Map<TailCursor, Long>> result = new CompletableFuture<>();
    private int runningFlushCount;

    TailFlush(EventLoop loop, Collection<TailCursor> cursors, int blockBytes) {
        this.loop = loop;
        this.queue = new ArrayDeque<>(cursors);
        this.blockBytes = blockBytes;
    }

    /** Completes on the event loop, with the high watermark that each flushed log had at the start of its flush. It never fails. */
    CompletableFuture<Map<TailCursor, Long>> flushBusyLogs() {
        startNextFlushes();
        if (!result.isDone()) {
            loop.schedule(TIMEOUT_NANOS, () -> result.complete(flushedOffsets));
        }
        return result;
    }

    private void startNextFlushes() {
        while (!result.isDone() && runningFlushCount < MAX_CONCURRENT_FLUSHES && !queue.isEmpty()) {
            TailCursor cursor = queue.removeFirst();
            if (isBusy(cursor)) {
                startFlush(cursor);
            }
        }
        if (runningFlushCount == 0) {
            result.complete(flushedOffsets);
        }
    }

    /** The blocks of other partitions would be so small that the upload of their segment compresses them again. */
    private boolean isBusy(TailCursor cursor) {
        LocalLog log = cursor.getLog();
        long sizeBytes = cursor.takeEarlyBytes();
        if (!cursor.hasCollectableRecords() || log.getNextBlockOffset() >= log.getHighWatermark()) {
            return false;
        }
        TailRange range = log.findTailRange(cursor.getCollectedEndOffset(), log.getHighWatermark(), blockBytes);
        return range != null && sizeBytes + range.getSizeBytes() >= blockBytes / 2;
    }

    private void startFlush(TailCursor cursor) {
        LocalLog log = cursor.getLog();
        long highWatermark = log.getHighWatermark();
        LocalSegment segment = log.getSegments().getLast();
        runningFlushCount++;
        loop.handleCompletion(
                log.openSegment(segment, highWatermark),
                _ -> {
                    flushedOffsets.put(cursor, highWatermark);
                    finishFlush();
                },
                _ -> finishFlush());
    }

    private void finishFlush() {
        runningFlushCount--;
        startNextFlushes();
    }
}
