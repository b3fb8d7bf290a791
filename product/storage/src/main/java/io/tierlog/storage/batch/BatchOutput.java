package io.tierlog.storage.batch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.RecordBatches;
import java.io.IOException;
import java.io.OutputStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;

/** A growing heap buffer that has space for a batch header, followed by records that pass through a codec. */
final class BatchOutput {
    private static final int MAX_INITIAL_BYTES = 1 << 20;

    private final ByteBufferOutputStream buffer;
    private final OutputStream stream;

    BatchOutput(Compression compression, int expectedBytes) {
        buffer =
                new ByteBufferOutputStream(2 * RecordBatches.HEADER_BYTES + Math.min(expectedBytes, MAX_INITIAL_BYTES));
        buffer.position(RecordBatches.HEADER_BYTES);
        stream = compression.wrapForOutput(buffer, RecordBatches.MAGIC);
    }

    OutputStream getStream() {
        return stream;
    }

    /** Returns the size of the batch without the bytes that the codec still buffers. */
    int getSizeBytes() {
        return buffer.position();
    }

    /** Closes the stream, and returns the unpooled batch, whose header the caller writes. */
    ByteBuf finishBatch() throws IOException {
        stream.close();
        return Unpooled.wrappedBuffer(buffer.buffer().array(), 0, buffer.position());
    }
}
