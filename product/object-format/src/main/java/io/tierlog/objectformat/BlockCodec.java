package io.tierlog.objectformat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tierlog.common.format.BatchBlockEncoder;
import io.tierlog.common.format.Checksums;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.format.ZstdCodec;
import org.jspecify.annotations.Nullable;

/** Compresses, decompresses and verifies the blocks of segment objects. Thread-safe. */
public final class BlockCodec {
    private final ByteBufAllocator allocator;
    private final ZstdCodec zstd;

    public BlockCodec(ByteBufAllocator allocator) {
        this.allocator = allocator;
        this.zstd = new ZstdCodec(allocator);
    }

    public BatchBlockEncoder createBatchEncoder() {
        return new BatchBlockEncoder(zstd);
    }

    /** Returns a new buffer with the readable bytes of {@code source} compressed, or null if that saves under 1/8. */
    @Nullable
    ByteBuf compressBlock(ByteBuf source) {
        return zstd.compressBytes(source);
    }

    /**
     * Returns a new buffer with the verified, uncompressed contents of {@code block}.
     *
     * @param range the bytes of the object from {@code rangePosition} on, starting at index 0
     */
    public ByteBuf decodeBlock(StoredBlock block, ByteBuf range, long rangePosition, String key)
            throws CorruptDataException {
        ByteBuf stored = range.slice(Math.toIntExact(block.position() - rangePosition), block.storedBytes());
        String source = "The block at position=%d of key=%s".formatted(block.position(), key);
        Fields.checkEqual(source, "checksum", Checksums.computeCrc32c(stored.nioBuffer()), block.checksum());
        // The size in the footer alone must not reserve memory.
        Fields.checkEqual(source, "sizeBytes", readContentSize(block, stored), (long) block.sizeBytes());
        return switch (block.codec()) {
            case NONE -> allocator.buffer(block.sizeBytes()).writeBytes(stored);
            case ZSTD -> zstd.decompressBytes(stored, block.sizeBytes(), source);
        };
    }

    /** Like {@link #decodeBlock}, and also verifies the checksums, offsets and epoch of the batches. */
    public ByteBuf decodeChunk(Chunk chunk, int dataEpoch, ByteBuf range, long rangePosition, String key)
            throws CorruptDataException {
        ByteBuf batches = decodeBlock(chunk.block(), range, rangePosition, key);
        try {
            long endOffset = RecordBatches.verifyBatches(batches, chunk.startOffset(), dataEpoch);
            Fields.checkEqual(key, "chunkEndOffset", endOffset, chunk.endOffset());
            return batches.retain();
        } finally {
            batches.release();
        }
    }

    private static long readContentSize(StoredBlock block, ByteBuf stored) {
        return switch (block.codec()) {
            case NONE -> block.storedBytes();
            case ZSTD -> ZstdCodec.readContentSize(stored);
        };
    }
}
