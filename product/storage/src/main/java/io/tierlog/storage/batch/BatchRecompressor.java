package io.tierlog.storage.batch;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.RecordBatches;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/** Applies a topic's {@code compression.type} to the batches of producers. */
public final class BatchRecompressor {
    private static final int COPY_BYTES = 16 << 10;

    private BatchRecompressor() {}

    /**
     * Returns an unpooled copy of the validated {@code batch} with the codec {@code codecId}.
     *
     * @throws RequestException with {@code MESSAGE_TOO_LARGE} if the copy exceeds {@code maxMessageBytes} or the codec's limit
     */
    public static ByteBuf recompressBatch(ByteBuf batch, int codecId, int level, int maxMessageBytes) {
        int index = batch.readerIndex();
        ByteBuffer records =
                batch.nioBuffer(index + RecordBatches.HEADER_BYTES, batch.readableBytes() - RecordBatches.HEADER_BYTES);
        Compression compression = createCompression(CompressionType.forId(codecId), level);
        BatchOutput output = BatchOutput.createOutput(compression, records.remaining());
        ByteBuf copy;
        try (InputStream input = Compression.of(CompressionType.forId(RecordBatches.getCodecId(batch, index)))
                .build()
                .wrapForInput(records.slice(), RecordBatches.MAGIC, BufferSupplier.NO_CACHING)) {
            byte[] buffer = new byte[Math.min(COPY_BYTES, 4 * batch.readableBytes())];
            for (int length = input.read(buffer);
                    length >= 0 && output.getSizeBytes() <= maxMessageBytes;
                    length = input.read(buffer)) {
                output.getStream().write(buffer, 0, length);
            }
            copy = output.finishBatch();
        } catch (IOException e) {
            throw new RequestException(Errors.INVALID_RECORD, "The batch cannot be decompressed: " + e.getMessage());
        }
        if (copy.readableBytes() > maxMessageBytes) {
            throw new RequestException(
                    Errors.MESSAGE_TOO_LARGE,
                    "With the topic's codec=%s, the batch exceeds max.message.bytes=%d"
                            .formatted(compression.type(), maxMessageBytes));
        }
        if (compression.type() == CompressionType.ZSTD && output.getStream().size() > ZstdFrame.MAX_DECLARED_BYTES) {
            throw new RequestException(
                    Errors.MESSAGE_TOO_LARGE,
                    "The records have decompressedBytes=%d; the limit of the topic's codec=zstd is %d"
                            .formatted(output.getStream().size(), ZstdFrame.MAX_DECLARED_BYTES));
        }
        copy.setBytes(0, batch, index, RecordBatches.HEADER_BYTES);
        copy.setShort(
                RecordBatches.ATTRIBUTES_INDEX,
                (RecordBatches.getAttributes(batch, index) & ~RecordBatches.CODEC_MASK) | codecId);
        RecordBatches.updateLengthAndCrc(copy);
        return copy;
    }

    private static Compression createCompression(CompressionType codec, int level) {
        return switch (codec) {
            case NONE, SNAPPY -> Compression.of(codec).build();
            case GZIP -> Compression.gzip().level(level == 0 ? 1 : level).build();
            case LZ4 -> Compression.lz4().level(level).build();
            case ZSTD ->
                Compression.zstd()
                        .level(Math.min(level, BatchOutput.MAX_ZSTD_LEVEL))
                        .build();
        };
    }
}
