package io.tierlog.storage.batch;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.RecordBatches;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;

/** Compares the valid batches at the reader indexes of two buffers. */
public final class BatchComparison {
    private static final int CHUNK_BYTES = 16 << 10;

    private BatchComparison() {}

    public static boolean haveSameRecordBytes(ByteBuf first, ByteBuf second) {
        return RecordBatches.getCodecId(first, first.readerIndex())
                        == RecordBatches.getCodecId(second, second.readerIndex())
                && getRecordBytes(first).equals(getRecordBytes(second));
    }

    /** Compares keys, values and headers, without holding a whole record. KafkaJS sets new timestamps in each attempt. */
    public static boolean haveSameRecords(ByteBuf firstBatch, ByteBuf secondBatch) throws IOException {
        if (haveSameRecordBytes(firstBatch, secondBatch)) {
            return true;
        }
        int recordCount = RecordBatches.getRecordCount(firstBatch, firstBatch.readerIndex());
        boolean isSame = recordCount == RecordBatches.getRecordCount(secondBatch, secondBatch.readerIndex());
        try (InputStream first = openRecords(firstBatch);
                InputStream second = openRecords(secondBatch)) {
            for (int index = 0; isSame && index < recordCount; index++) {
                isSame = compareRecord(first, second);
            }
        }
        return isSame;
    }

    private static boolean compareRecord(InputStream first, InputStream second) throws IOException {
        skipToKey(first);
        skipToKey(second);
        if (!compareFields(first, second, 2)) {
            return false;
        }
        int headerCount = ByteUtils.readVarint(first);
        return headerCount == ByteUtils.readVarint(second) && compareFields(first, second, 2 * headerCount);
    }

    /** Skips the length, the attributes, and the deltas of the timestamp and the offset. */
    private static void skipToKey(InputStream records) throws IOException {
        ByteUtils.readVarint(records);
        records.skipNBytes(1);
        ByteUtils.readVarlong(records);
        ByteUtils.readVarint(records);
    }

    private static boolean compareFields(InputStream first, InputStream second, int fieldCount) throws IOException {
        for (int index = 0; index < fieldCount; index++) {
            int length = ByteUtils.readVarint(first);
            if (length != ByteUtils.readVarint(second)) {
                return false;
            }
            for (; length > 0; length -= CHUNK_BYTES) {
                int chunkBytes = Math.min(length, CHUNK_BYTES);
                if (!Arrays.equals(first.readNBytes(chunkBytes), second.readNBytes(chunkBytes))) {
                    return false;
                }
            }
        }
        return true;
    }

    private static InputStream openRecords(ByteBuf batch) {
        return Compression.of(CompressionType.forId(RecordBatches.getCodecId(batch, batch.readerIndex())))
                .build()
                .wrapForInput(getRecordBytes(batch), RecordBatches.MAGIC, BufferSupplier.NO_CACHING);
    }

    private static ByteBuffer getRecordBytes(ByteBuf batch) {
        return batch.nioBuffer(
                        batch.readerIndex() + RecordBatches.HEADER_BYTES,
                        RecordBatches.getSizeBytes(batch, batch.readerIndex()) - RecordBatches.HEADER_BYTES)
                .slice();
    }
}
