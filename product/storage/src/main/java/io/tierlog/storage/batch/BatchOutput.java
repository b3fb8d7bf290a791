package io.tierlog.storage.batch;

import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.RecordBatches;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.compress.Lz4BlockOutputStream;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.xerial.snappy.SnappyOutputStream;

/** A growing heap buffer that has space for a batch header, followed by records that pass through a codec. */
final class BatchOutput {
    /** A stream of a higher level allocates up to 700 MiB of native memory, whatever the size of the batch is. */
    static final int MAX_ZSTD_LEVEL = 9;

    private static final int MAX_INITIAL_BYTES = 1 << 20;
    private static final int MIN_ZSTD_WINDOW_LOG = 21;

    /** The largest window that decoders accept by default. */
    private static final int MAX_ZSTD_WINDOW_LOG = 27;

    /** Selects blocks of 4 MiB. */
    private static final int MAX_LZ4_BLOCK_SIZE_ID = 7;

    private static final int HIGH_LZ4_LEVEL = 10;

    /** The reference encoder finds matches within this size; Kafka's stream has blocks of half of it. */
    private static final int SNAPPY_FRAGMENT_BYTES = 64 << 10;

    private final CompressionType codec;
    private final ByteBufferOutputStream buffer;
    private final DataOutputStream stream;

    private BatchOutput(CompressionType codec, ByteBufferOutputStream buffer, OutputStream encoder) {
        this.codec = codec;
        this.buffer = buffer;
        this.stream = new DataOutputStream(encoder);
    }

    static BatchOutput createOutput(Compression compression, int expectedBytes) {
        ByteBufferOutputStream buffer = allocateBuffer(Math.min(expectedBytes, MAX_INITIAL_BYTES));
        return new BatchOutput(compression.type(), buffer, compression.wrapForOutput(buffer, RecordBatches.MAGIC));
    }

    /** Returns an output for {@code contentBytes} of the records of {@code source}, with a high level and its match distance. */
    static BatchOutput createHighRatioOutput(ByteBuf source, long contentBytes) throws IOException {
        CompressionType codec = CompressionType.forId(RecordBatches.getCodecId(source, 0));
        ByteBufferOutputStream buffer = allocateBuffer(source.readableBytes());
        OutputStream encoder = switch (codec) {
            case NONE -> buffer;
            case SNAPPY -> new SnappyOutputStream(buffer, SNAPPY_FRAGMENT_BYTES);
            case GZIP -> Compression.gzip().level(codec.maxLevel()).build().wrapForOutput(buffer, RecordBatches.MAGIC);
            case LZ4 -> new Lz4BlockOutputStream(buffer, MAX_LZ4_BLOCK_SIZE_ID, HIGH_LZ4_LEVEL, false, false);
            case ZSTD ->
                new BufferedOutputStream(new ZstdOutputStreamNoFinalizer(buffer, MAX_ZSTD_LEVEL)
                        .setLong(Math.clamp(
                                ZstdFrame.computeWindowLog(source, contentBytes),
                                MIN_ZSTD_WINDOW_LOG,
                                MAX_ZSTD_WINDOW_LOG)));
        };
        return new BatchOutput(codec, buffer, encoder);
    }

    /** Returns the stream of the records, which counts their uncompressed bytes. */
    DataOutputStream getStream() {
        return stream;
    }

    /** Returns the size of the batch without the bytes that the codec still buffers. */
    int getSizeBytes() {
        return buffer.position();
    }

    /** Closes the stream, and returns the unpooled batch, whose header the caller writes. */
    ByteBuf finishBatch() throws IOException {
        stream.close();
        ByteBuf batch = Unpooled.wrappedBuffer(buffer.buffer().array(), 0, buffer.position());
        return codec == CompressionType.ZSTD ? ZstdFrame.declareContentSize(batch, stream.size()) : batch;
    }

    private static ByteBufferOutputStream allocateBuffer(int recordBytes) {
        ByteBufferOutputStream buffer = new ByteBufferOutputStream(2 * RecordBatches.HEADER_BYTES + recordBytes);
        buffer.position(RecordBatches.HEADER_BYTES);
        return buffer;
    }
}
