package io.tierlog.replication.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.BatchBlock;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.io.Worker;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import io.tierlog.storage.SegmentReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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

    /** Consecutive batches of a segment: its stored {@code chunks}, or else {@code batches}. Its holder releases it. */
    public record StoredRange(List<BatchBlock> chunks, ByteBuf batches) {
        /** Returns the uncompressed size. */
        public int getSizeBytes() {
            return batches.readableBytes()
                    + chunks.stream().mapToInt(BatchBlock::sizeBytes).sum();
        }

        public void release() {
            chunks.forEach(chunk -> chunk.stored().release());
            batches.release();
        }
    }

    /**
     * Like {@link #readRange}, but does not decompress the blocks that a follower can store as they are.
     *
     * @param position the size of the segment's batches below {@code offset}, or -1 to read no chunk
     */
    public CompletableFuture<StoredRange> readStoredRange(
            LocalLog log, LocalSegment segment, long offset, long position) {
        long limitOffset = segment.getEndOffset();
        return log.openSegment(segment, offset + 1)
                .thenCompose(reader -> diskReader.submit(() -> {
                    long precedingBytes = position < 0 ? maxRangeBytes : reader.findChunkPosition(position) - position;
                    return precedingBytes == 0
                            ? readChunks(reader, position)
                            : new StoredRange(
                                    List.of(),
                                    reader.readBatches(offset, Math.min(limitOffset, reader.getEndOffset()), (int)
                                            Math.min(precedingBytes, maxRangeBytes)));
                }));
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

    /** Reads the chunk at {@code position}, and the adjacent ones until they exceed half of {@link #maxRangeBytes}. */
    private StoredRange readChunks(SegmentReader reader, long position) throws IOException {
        StoredRange range = new StoredRange(new ArrayList<>(), Unpooled.EMPTY_BUFFER);
        try {
            long nextPosition = position;
            do {
                range.chunks().add(reader.readChunk(nextPosition));
                nextPosition += range.chunks().getLast().sizeBytes();
            } while (nextPosition - position <= maxRangeBytes / 2
                    && range.chunks().getLast().endOffset() < reader.getEndOffset()
                    && reader.findChunkPosition(nextPosition) == nextPosition);
            return range;
        } catch (IOException | RuntimeException e) {
            range.release();
            throw e;
        }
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
