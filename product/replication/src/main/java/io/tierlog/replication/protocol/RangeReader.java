package io.tierlog.replication.protocol;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.io.Worker;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the batches that followers and repairs need from outside the tail cache.
 *
 * @param maxRangeBytes the most batch bytes in one message, unless a single batch is larger
 */
public record RangeReader(Worker diskReader, int maxRangeBytes) {
    /** Reads batches of {@code segment} from its file; the future completes on another thread. */
    public CompletableFuture<ByteBuf> readRange(LocalLog log, LocalSegment segment, long offset, long limitOffset) {
        return readRange(log, segment, offset, limitOffset, maxRangeBytes);
    }

    /** Like {@link #readRange}, but returns the intact batches before a damaged block instead of failing. */
    public CompletableFuture<ByteBuf> readIntactRange(
            LocalLog log, LocalSegment segment, long offset, long limitOffset) {
        return readRange(log, segment, offset, limitOffset, 0);
    }

    /**
     * Reads the first and the last batch of each segment that ends above {@code offset}. That marks a segment as damaged if its file is
     * missing or short, or if the replay of the WAL has created it again.
     */
    public CompletableFuture<?> checkSegmentEnds(LocalLog log, long offset) {
        return CompletableFuture.allOf(log.getSegments().stream()
                .filter(segment -> segment.getEndOffset() > offset)
                .map(segment -> log.openSegment(segment, segment.getEndOffset())
                        .thenCompose(reader -> diskReader.submit(() -> {
                            reader.readBatches(segment.getStartOffset(), reader.getEndOffset(), 1)
                                    .release();
                            return reader.readBatches(reader.getEndOffset() - 1, reader.getEndOffset(), 1)
                                    .release();
                        })))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Repeats a read that finds damage with a smaller size, down to {@code minRangeBytes}. */
    private CompletableFuture<ByteBuf> readRange(
            LocalLog log, LocalSegment segment, long offset, long limitOffset, int minRangeBytes) {
        return log.openSegment(segment, offset + 1)
                .thenCompose(reader -> diskReader.submit(() -> {
                    for (int maxBytes = maxRangeBytes; ; maxBytes /= 4) {
                        try {
                            return reader.readBatches(offset, Math.min(limitOffset, reader.getEndOffset()), maxBytes);
                        } catch (CorruptDataException e) {
                            if (maxBytes <= minRangeBytes) {
                                throw e;
                            }
                        }
                    }
                }));
    }
}
