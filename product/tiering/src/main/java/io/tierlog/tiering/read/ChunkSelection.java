package io.tierlog.tiering.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectformat.Chunk;
import io.tierlog.objectformat.SegmentFooter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The batches of one read, from consecutive cached chunks. A chunk that the read takes whole is decoded directly into the result, and
 * verified there. Created on the tiering event loop, decoded on a cold thread, and then returned to the loop.
 */
final class ChunkSelection {
    /** A result that lacks less than this part of its limit ends at a chunk's boundary, so that the next one starts there. */
    private static final int MAX_UNUSED_DIVISOR = 8;

    private record Part(int chunkIndex, ChunkBytes bytes) {}

    private final SegmentFooter footer;
    private final int firstIndex;
    private final List<ChunkBytes> chunks;
    private final long offset;
    private final long limitOffset;
    private final int maxBytes;
    private final List<Part> parts = new ArrayList<>();
    private final Map<Integer, ByteBuf> decodedChunks = new TreeMap<>();
    private int sizeBytes;
    private long endOffset;
    private int currentIndex;

    /** Takes over {@code chunks}, of which the first has {@code firstIndex} and contains {@code offset}. */
    ChunkSelection(
            SegmentFooter footer,
            int firstIndex,
            List<ChunkBytes> chunks,
            long offset,
            long limitOffset,
            int maxBytes) {
        this.footer = footer;
        this.firstIndex = firstIndex;
        this.chunks = chunks;
        this.offset = offset;
        this.limitOffset = limitOffset;
        this.maxBytes = maxBytes;
    }

    /** Returns a new buffer with the batch at the offset, and the following ones within the limits. */
    ByteBuf decodeBatches(BlockCodec codec, ByteBufAllocator allocator) throws CorruptDataException {
        String key = footer.identity().formatKey();
        currentIndex = firstIndex;
        while (currentIndex < firstIndex + chunks.size() && selectChunk(codec, key)) {
            currentIndex++;
        }
        ByteBuf batches = allocator.buffer(sizeBytes);
        try {
            for (Part part : parts) {
                currentIndex = part.chunkIndex();
                switch (part.bytes()) {
                    case ChunkBytes.Stored(ByteBuf stored) ->
                        codec.appendBatches(
                                footer.chunks().get(currentIndex), footer.dataEpoch(), stored, batches, key);
                    // Copying from a new view leaves the internal state of the shared chunk untouched.
                    case ChunkBytes.Decoded(ByteBuf decoded) -> batches.writeBytes(decoded.nioBuffer());
                }
            }
            return batches.retain();
        } finally {
            batches.release();
        }
    }

    /** Returns the end of the decoded batches. */
    long getEndOffset() {
        return endOffset;
    }

    /** Returns the index of the chunk for which {@link #decodeBatches} has thrown. */
    int getDamagedIndex() {
        return currentIndex;
    }

    /** Releases the selection, and passes on the chunks that it has decoded to take a part of them, by index. */
    Map<Integer, ByteBuf> takeDecodedChunks() {
        chunks.forEach(chunk -> chunk.buffer().release());
        return decodedChunks;
    }

    /** Adds the current chunk or a part of it, and returns whether the result includes its end. */
    private boolean selectChunk(BlockCodec codec, String key) throws CorruptDataException {
        Chunk chunk = footer.chunks().get(currentIndex);
        ChunkBytes bytes = chunks.get(currentIndex - firstIndex);
        if (chunk.startOffset() >= offset
                && chunk.endOffset() <= limitOffset
                && chunk.block().sizeBytes() <= maxBytes - sizeBytes) {
            parts.add(new Part(currentIndex, bytes));
            sizeBytes += chunk.block().sizeBytes();
            endOffset = chunk.endOffset();
            return true;
        }
        if (sizeBytes > 0 && maxBytes - sizeBytes <= maxBytes / MAX_UNUSED_DIVISOR) {
            return false;
        }
        ByteBuf batches = bytes.buffer();
        if (bytes instanceof ChunkBytes.Stored) {
            batches = codec.decodeStoredChunk(chunk, footer.dataEpoch(), batches, key);
            decodedChunks.put(currentIndex, batches);
        }
        return selectBatches(batches);
    }

    private boolean selectBatches(ByteBuf chunk) {
        int startIndex = 0;
        int index = 0;
        while (index < chunk.writerIndex()) {
            int batchBytes = RecordBatches.getSizeBytes(chunk, index);
            long batchEndOffset = RecordBatches.getEndOffset(chunk, index);
            if (batchEndOffset <= offset) {
                startIndex = index + batchBytes;
            } else if (sizeBytes > 0 && (batchEndOffset > limitOffset || batchBytes > maxBytes - sizeBytes)) {
                break;
            } else {
                sizeBytes += batchBytes;
                endOffset = batchEndOffset;
            }
            index += batchBytes;
        }
        parts.add(new Part(currentIndex, new ChunkBytes.Decoded(chunk.slice(startIndex, index - startIndex))));
        return index == chunk.writerIndex();
    }
}
