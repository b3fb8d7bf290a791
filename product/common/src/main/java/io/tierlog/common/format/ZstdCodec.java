package io.tierlog.common.format;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compresses and decompresses the readable bytes of buffers. Thread-safe. Direct buffers are processed in place, and
 * heap buffers are copied. The native contexts are reused for the life of the codec.
 */
public final class ZstdCodec {
    /** See journal/object-format.md for the speeds and ratios of the levels. */
    private static final int ZSTD_LEVEL = 1;

    private static final int MAX_ZSTD_HEADER_BYTES = 18;
    private static final Cleaner CLEANER = Cleaner.create();

    private final ByteBufAllocator allocator;
    private final Queue<ZstdCompressCtx> idleCompressors = new ConcurrentLinkedQueue<>();
    private final Queue<ZstdDecompressCtx> idleDecompressors = new ConcurrentLinkedQueue<>();

    public ZstdCodec(ByteBufAllocator allocator) {
        this.allocator = allocator;
        CLEANER.register(this, createRelease(idleCompressors, ZstdCompressCtx::close));
        CLEANER.register(this, createRelease(idleDecompressors, ZstdDecompressCtx::close));
    }

    /** The collector does not free the native memory of a context. */
    private static <T> Runnable createRelease(Queue<T> contexts, Consumer<T> closer) {
        return () -> Stream.generate(contexts::poll).takeWhile(Objects::nonNull).forEach(closer);
    }

    /** Returns a new buffer with the readable bytes of {@code source} compressed, or null if that saves under 1/8. */
    public @Nullable ByteBuf compressBytes(ByteBuf source) {
        int sizeBytes = source.readableBytes();
        int boundBytes = Math.toIntExact(Zstd.compressBound(sizeBytes));
        ByteBuf compressed;
        ZstdCompressCtx context =
                Objects.requireNonNullElseGet(idleCompressors.poll(), () -> new ZstdCompressCtx().setLevel(ZSTD_LEVEL));
        if (source.isDirect()) {
            compressed = allocator.directBuffer(boundBytes);
            ByteBuffer input = source.nioBuffer();
            ByteBuffer output = compressed.nioBuffer(0, boundBytes);
            compressed.writerIndex(context.compressDirectByteBuffer(
                    output, output.position(), boundBytes, input, input.position(), sizeBytes));
        } else {
            compressed = Unpooled.wrappedBuffer(context.compress(ByteBufUtil.getBytes(source)));
        }
        idleCompressors.add(context);
        if (compressed.readableBytes() < sizeBytes - sizeBytes / 8) {
            return compressed;
        }
        compressed.release();
        return null;
    }

    /** Returns the uncompressed size that the header of {@code compressed} states, or a value below 1 without one. */
    public static long readContentSize(ByteBuf compressed) {
        int headerBytes = Math.min(compressed.readableBytes(), MAX_ZSTD_HEADER_BYTES);
        return headerBytes == 0
                ? -1
                : Zstd.getFrameContentSize(ByteBufUtil.getBytes(compressed, compressed.readerIndex(), headerBytes));
    }

    /** Returns a new buffer of {@code sizeBytes}, which the caller has bounded; {@code source} is for the message. */
    public ByteBuf decompressBytes(ByteBuf compressed, int sizeBytes, String source) throws CorruptDataException {
        ByteBuf contents = allocator.buffer(sizeBytes);
        try {
            appendContents(compressed, sizeBytes, contents, source);
            return contents.retain();
        } finally {
            contents.release();
        }
    }

    /** Like {@link #decompressBytes}, into {@code sizeBytes} writable bytes of {@code destination}. */
    public void appendContents(ByteBuf compressed, int sizeBytes, ByteBuf destination, String source)
            throws CorruptDataException {
        int startIndex = destination.writerIndex();
        try {
            decompressInto(compressed, sizeBytes, destination);
        } catch (ZstdException e) {
            throw new CorruptDataException("%s cannot be decompressed: %s".formatted(source, e.getMessage()));
        }
        if (destination.writerIndex() - startIndex != sizeBytes) {
            throw new CorruptDataException("%s has sizeBytes=%d, expected %d"
                    .formatted(source, destination.writerIndex() - startIndex, sizeBytes));
        }
    }

    private void decompressInto(ByteBuf compressed, int sizeBytes, ByteBuf contents) {
        ZstdDecompressCtx context = Objects.requireNonNullElseGet(idleDecompressors.poll(), ZstdDecompressCtx::new);
        try {
            if (compressed.isDirect() && contents.isDirect()) {
                ByteBuffer input = compressed.nioBuffer();
                ByteBuffer output = contents.nioBuffer(contents.writerIndex(), sizeBytes);
                contents.writerIndex(contents.writerIndex()
                        + context.decompressDirectByteBuffer(
                                output, output.position(), sizeBytes, input, input.position(), input.remaining()));
            } else {
                contents.writeBytes(context.decompress(ByteBufUtil.getBytes(compressed), sizeBytes));
            }
        } finally {
            idleDecompressors.add(context);
        }
    }
}
