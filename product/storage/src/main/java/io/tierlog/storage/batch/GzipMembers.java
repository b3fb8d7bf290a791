package io.tierlog.storage.batch;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.RecordBatches;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.record.internal.CompressionType;

/** Converts the batches with several gzip members, which 0.1.0 has stored, because librdkafka decodes only the first member. */
public final class GzipMembers {
    private static final byte FIRST_MAGIC_BYTE = 0x1F;
    private static final int MAGIC_BYTES = 3;

    private GzipMembers() {}

    /** Returns whether the readable bytes of {@code batches} have a gzip batch. It reads only the headers. */
    public static boolean hasGzipBatch(ByteBuf batches) {
        for (int index = batches.readerIndex();
                index < batches.writerIndex();
                index += RecordBatches.getSizeBytes(batches, index)) {
            if (RecordBatches.getCodecId(batches, index) == CompressionType.GZIP.id) {
                return true;
            }
        }
        return false;
    }

    /** Returns {@code batches} if each has at most one member, and otherwise a copy. The caller releases the result and the argument. */
    public static ByteBuf mergeMembers(ByteBuf batches) {
        List<ByteBuf> parts = new ArrayList<>();
        int copiedIndex = batches.readerIndex();
        for (int index = batches.readerIndex();
                index < batches.writerIndex();
                index += RecordBatches.getSizeBytes(batches, index)) {
            ByteBuf batch = batches.slice(index, RecordBatches.getSizeBytes(batches, index));
            if (RecordBatches.getCodecId(batch, 0) == CompressionType.GZIP.id
                    && hasSecondMagic(batch)
                    && !hasOneMember(batch)) {
                parts.add(batches.slice(copiedIndex, index - copiedIndex));
                parts.add(BatchRecompressor.recompressBatch(
                        batch,
                        CompressionType.GZIP.id,
                        CompressionType.GZIP.maxLevel(),
                        2 * RecordBatches.MAX_BATCH_BYTES));
                copiedIndex = index + batch.readableBytes();
            }
        }
        if (parts.isEmpty()) {
            return batches.retain();
        }
        parts.add(batches.slice(copiedIndex, batches.writerIndex() - copiedIndex));
        ByteBuf copy = batches.alloc()
                .directBuffer(parts.stream().mapToInt(ByteBuf::readableBytes).sum());
        parts.forEach(copy::writeBytes);
        return copy;
    }

    /** Compressed data has the magic by chance once in 16 MiB, so nearly no batch is decompressed. */
    private static boolean hasSecondMagic(ByteBuf batch) {
        int endIndex = batch.writerIndex() - MAGIC_BYTES;
        int index = RecordBatches.HEADER_BYTES;
        while (index + 1 < endIndex) {
            index = batch.indexOf(index + 1, endIndex, FIRST_MAGIC_BYTE);
            if (index < 0) {
                return false;
            }
            if (batch.getUnsignedMedium(index) == GzipFrame.MAGIC_AND_METHOD) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasOneMember(ByteBuf batch) {
        try (InputStream member = new GzipFrame(batch.duplicate().skipBytes(RecordBatches.HEADER_BYTES))) {
            member.transferTo(OutputStream.nullOutputStream());
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
