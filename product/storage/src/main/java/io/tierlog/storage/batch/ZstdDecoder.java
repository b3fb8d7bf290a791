package io.tierlog.storage.batch;

import com.github.luben.zstd.ZstdDecompressCtx;
import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.CorruptDataException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Decompresses one Zstandard frame with a pooled native context, whose creation costs more than the decompression of a
 * small batch. See journal/bursts-and-overload.md. Not thread-safe; closed exactly once.
 */
final class ZstdDecoder extends InputStream {
    private static final int BUFFER_BYTES = 16 << 10;

    /** A context keeps the window that it has written, so it is freed after a larger frame. */
    private static final int MAX_RETAINED_WINDOW_BYTES = 1 << 20;

    /** At most one context for each thread that validates batches. */
    private static final Queue<Context> IDLE_CONTEXTS = new ConcurrentLinkedQueue<>();

    private record Context(ZstdDecompressCtx decoder, ByteBuffer input, ByteBuffer output) {
        Context() {
            this(
                    new ZstdDecompressCtx(),
                    ByteBuffer.allocateDirect(BUFFER_BYTES),
                    ByteBuffer.allocateDirect(BUFFER_BYTES));
        }
    }

    private final ByteBuf frame;
    private final Context context = Objects.requireNonNullElseGet(IDLE_CONTEXTS.poll(), Context::new);
    private final ByteBuffer input = context.input().limit(0);
    private final ByteBuffer output = context.output().limit(0);
    private long decompressedBytes;
    private boolean isFrameComplete;

    /** Reads the readable bytes of {@code frame}. */
    ZstdDecoder(ByteBuf frame) {
        this.frame = frame;
    }

    @Override
    public int read() throws IOException {
        return fillOutput() ? output.get() & 0xFF : -1;
    }

    @Override
    public int read(byte[] destination, int index, int length) throws IOException {
        if (length > 0 && !fillOutput()) {
            return -1;
        }
        int count = Math.min(length, output.remaining());
        output.get(destination, index, count);
        return count;
    }

    @Override
    public void close() {
        if (isFrameComplete && decompressedBytes <= MAX_RETAINED_WINDOW_BYTES) {
            IDLE_CONTEXTS.add(context);
        } else {
            context.decoder().close();
        }
    }

    /** Returns false at the end of the frame. */
    private boolean fillOutput() throws CorruptDataException {
        while (!output.hasRemaining() && !isFrameComplete) {
            if (!input.hasRemaining()) {
                frame.readBytes(input.clear().limit(Math.min(BUFFER_BYTES, frame.readableBytes())));
                input.flip();
            }
            boolean hasInput = input.hasRemaining();
            isFrameComplete = context.decoder().decompressDirectByteBufferStream(output.clear(), input);
            decompressedBytes += output.flip().remaining();
            if (!hasInput && !isFrameComplete && !output.hasRemaining()) {
                throw new CorruptDataException("The zstd frame is incomplete");
            }
        }
        return output.hasRemaining();
    }
}
