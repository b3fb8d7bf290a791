package io.tierlog.tiering.format;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.storage.batch.RecordBatches;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Compresses, decompresses and verifies the blocks of segment objects. Thread-safe. Direct buffers are processed in
 * place, with native contexts that are reused for the life of the process; heap buffers are copied.
 */
public final class BlockCodec {
    /** See journal/object-format.md for the speeds and ratios of the levels. */
    private static final int ZSTD_LEVEL = 1;

    private static final int MAX_ZSTD_HEADER_BYTES = 18;

    private final ByteBufAllocator allocator;
    private final Queue<ZstdCompressCtx> idleCompressors = new ConcurrentLinkedQueue<>();
    private final Queue<ZstdDecompressCtx> idleDecompressors = new ConcurrentLinkedQueue<>();

    public BlockCodec(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    /** Returns a new buffer with the readable bytes of {@code source} compressed, or null if that saves under 1/8. */
    @Nullable
    ByteBuf compressBlock(ByteBuf source) {
        int sizeBytes = source.readableBytes();
        int boundBytes = Math.toIntExact(Zstd.compressBound(sizeBytes));
        ByteBuf compressed;
        if (source.isDirect()) {
            compressed = allocator.directBuffer(boundBytes);
            ByteBuffer input = source.nioBuffer();
            ByteBuffer output = compressed.nioBuffer(0, boundBytes);
            ZstdCompressCtx context = Objects.requireNonNullElseGet(
                    idleCompressors.poll(), () -> new ZstdCompressCtx().setLevel(ZSTD_LEVEL));
            compressed.writerIndex(context.compressDirectByteBuffer(
                    output, output.position(), boundBytes, input, input.position(), sizeBytes));
            idleCompressors.add(context);
        } else {
            compressed = Unpooled.wrappedBuffer(Zstd.compress(ByteBufUtil.getBytes(source), ZSTD_LEVEL));
        }
        if (compressed.readableBytes() < sizeBytes - sizeBytes / 8) {
            return compressed;
        }
        compressed.release();
        return null;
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
        Fields.checkEqual(source, "checksum", Fields.computeChecksum(stored.nioBuffer()), block.checksum());
        // The size in the footer alone must not reserve memory.
        Fields.checkEqual(source, "sizeBytes", readContentSize(block, stored), (long) block.sizeBytes());
        ByteBuf contents = allocator.buffer(block.sizeBytes());
        try {
            switch (block.codec()) {
                case NONE -> contents.writeBytes(stored);
                case ZSTD -> decompressBlock(stored, contents, block.sizeBytes());
            }
            Fields.checkEqual(source, "sizeBytes", contents.readableBytes(), block.sizeBytes());
            return contents.retain();
        } catch (ZstdException e) {
            throw new CorruptDataException("%s cannot be decompressed: %s".formatted(source, e.getMessage()));
        } finally {
            contents.release();
        }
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
            case ZSTD ->
                stored.isReadable()
                        ? Zstd.getFrameContentSize(ByteBufUtil.getBytes(
                                stored, 0, Math.min(stored.readableBytes(), MAX_ZSTD_HEADER_BYTES)))
                        : -1;
        };
    }

    private void decompressBlock(ByteBuf stored, ByteBuf contents, int sizeBytes) {
        if (!stored.isDirect() || !contents.isDirect()) {
            contents.writeBytes(Zstd.decompress(ByteBufUtil.getBytes(stored), sizeBytes));
            return;
        }
        ByteBuffer input = stored.nioBuffer();
        ByteBuffer output = contents.nioBuffer(0, sizeBytes);
        ZstdDecompressCtx context = Objects.requireNonNullElseGet(idleDecompressors.poll(), ZstdDecompressCtx::new);
        try {
            contents.writerIndex(context.decompressDirectByteBuffer(
                    output, output.position(), sizeBytes, input, input.position(), input.remaining()));
        } finally {
            idleDecompressors.add(context);
        }
    }
}
