package io.tierlog.objectformat;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.SortedLists;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.RecordBatches;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads every block of one segment object, one range at a time, and compares the contents with its footer. */
public final class SegmentCheck {
    private static final int RANGE_BYTES = 3 << 20;

    private final ObjectReader reader;
    private final BlockCodec codec;
    private final SegmentFooter footer;
    private final String key;
    private long checksum = RecordBatches.INITIAL_CHECKSUM;

    private SegmentCheck(ObjectReader reader, BlockCodec codec, SegmentFooter footer) {
        this.reader = reader;
        this.codec = codec;
        this.footer = footer;
        this.key = footer.identity().formatKey();
    }

    /** Returns {@code footer} if the object is intact; damage fails the future with {@link CorruptDataException}. */
    public static CompletableFuture<SegmentFooter> checkContents(
            ObjectReader reader, BlockCodec codec, SegmentFooter footer) {
        SegmentCheck check = new SegmentCheck(reader, codec, footer);
        List<Chunk> chunks = footer.chunks();
        CompletableFuture<SegmentFooter> result = CompletableFuture.completedFuture(footer);
        for (int index = 0; index < chunks.size(); ) {
            int endIndex = SortedLists.findFirstAbove(
                    chunks, Chunk::batchPosition, chunks.get(index).batchPosition() + RANGE_BYTES);
            List<Chunk> rangeChunks = chunks.subList(index, endIndex);
            boolean lastRange = endIndex == chunks.size();
            result = result.thenCompose(_ -> check.checkRange(rangeChunks, lastRange));
            index = endIndex;
        }
        return result;
    }

    /** The last range includes the producer snapshot, which follows the chunks. */
    private CompletableFuture<SegmentFooter> checkRange(List<Chunk> chunks, boolean lastRange) {
        long position = chunks.getFirst().block().position();
        long endPosition =
                (lastRange ? footer.producerSnapshot() : chunks.getLast().block()).getEndPosition();
        return reader.readRange(key, position, Math.toIntExact(endPosition - position), response -> {
            long rangeChecksum = checksum;
            for (Chunk chunk : chunks) {
                rangeChecksum = checkChunk(chunk, response, position, rangeChecksum);
            }
            if (lastRange) {
                codec.decodeBlock(footer.producerSnapshot(), response, position, key)
                        .release();
                if (rangeChecksum != footer.checksum()) {
                    throw new CorruptDataException("The batches of key=%s have checksum=%d, expected %d"
                            .formatted(key, rangeChecksum, footer.checksum()));
                }
            }
            // Assigned last, because the reader may repeat a range that failed.
            checksum = rangeChecksum;
            return footer;
        });
    }

    private long checkChunk(Chunk chunk, ByteBuf response, long position, long previousChecksum)
            throws CorruptDataException {
        ByteBuf batches = codec.decodeChunk(chunk, footer.dataEpoch(), response, position, key);
        long maxTimestamp = Long.MIN_VALUE;
        for (int index = 0; index < batches.writerIndex(); index += RecordBatches.getSizeBytes(batches, index)) {
            maxTimestamp = Math.max(maxTimestamp, RecordBatches.getMaxTimestamp(batches, index));
        }
        long nextChecksum = RecordBatches.updateChecksum(previousChecksum, batches);
        batches.release();
        if (maxTimestamp != chunk.maxTimestamp()) {
            throw new CorruptDataException(
                    "The chunk at offset=%d of key=%s has maxTimestamp=%d, but is indexed with %d"
                            .formatted(chunk.startOffset(), key, maxTimestamp, chunk.maxTimestamp()));
        }
        return nextChecksum;
    }
}
