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
        ByteBuf stored = verifyStoredBytes(block, range, rangePosition, key);
        ByteBuf contents = allocator.buffer(block.sizeBytes());
        try {
            appendContents(block, stored, contents, key);
            return contents.retain();
        } finally {
            contents.release();
        }
    }

    /** Like {@link #decodeBlock}, and also verifies the checksums, offsets and epoch of the batches. */
    public ByteBuf decodeChunk(Chunk chunk, int dataEpoch, ByteBuf range, long rangePosition, String key)
            throws CorruptDataException {
        return decodeStoredChunk(chunk, dataEpoch, verifyStoredBytes(chunk.block(), range, rangePosition, key), key);
    }

    /** Returns a new buffer with the stored bytes of {@code block}, whose checksum and size it verifies. */
    public ByteBuf copyStoredBytes(StoredBlock block, ByteBuf range, long rangePosition, String key)
            throws CorruptDataException {
        ByteBuf stored = verifyStoredBytes(block, range, rangePosition, key);
        return allocator.buffer(block.storedBytes()).writeBytes(stored);
    }

    /** Like {@link #decodeChunk}, for a result of {@link #copyStoredBytes}, which several threads may decode at once. */
    public ByteBuf decodeStoredChunk(Chunk chunk, int dataEpoch, ByteBuf stored, String key)
            throws CorruptDataException {
        ByteBuf batches = allocator.buffer(chunk.block().sizeBytes());
        try {
            appendBatches(chunk, dataEpoch, stored, batches, key);
            return batches.retain();
        } finally {
            batches.release();
        }
    }

    /** Like {@link #decodeStoredChunk}, into writable bytes of {@code destination}, which is unusable after a failure. */
    public void appendBatches(Chunk chunk, int dataEpoch, ByteBuf stored, ByteBuf destination, String key)
            throws CorruptDataException {
        int startIndex = destination.writerIndex();
        appendContents(chunk.block(), stored, destination, key);
        long endOffset = RecordBatches.verifyBatches(
                destination, startIndex, chunk.block().sizeBytes(), chunk.startOffset(), dataEpoch);
        Fields.checkEqual(key, "chunkEndOffset", endOffset, chunk.endOffset());
    }

    private static ByteBuf verifyStoredBytes(StoredBlock block, ByteBuf range, long rangePosition, String key)
            throws CorruptDataException {
        ByteBuf stored = range.slice(Math.toIntExact(block.position() - rangePosition), block.storedBytes());
        String source = describeBlock(block, key);
        Fields.checkEqual(source, "checksum", Checksums.computeCrc32c(stored.nioBuffer()), block.checksum());
        // The size in the footer alone must not reserve memory.
        Fields.checkEqual(source, "sizeBytes", readContentSize(block, stored), (long) block.sizeBytes());
        return stored;
    }

    private void appendContents(StoredBlock block, ByteBuf stored, ByteBuf destination, String key)
            throws CorruptDataException {
        switch (block.codec()) {
            // Copying from a new view leaves the internal state of a shared buffer untouched.
            case NONE -> destination.writeBytes(stored.nioBuffer());
            case ZSTD -> zstd.appendContents(stored, block.sizeBytes(), destination, describeBlock(block, key));
        }
    }

    private static String describeBlock(StoredBlock block, String key) {
        return "The block at position=" + block.position() + " of key=" + key;
    }

    private static long readContentSize(StoredBlock block, ByteBuf stored) {
        return switch (block.codec()) {
            case NONE -> block.storedBytes();
            case ZSTD -> ZstdCodec.readContentSize(stored);
        };
    }
}
