package io.tierlog.tiering;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.RecordBatches;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Builds record batches for tests. */
public final class TestBatches {
    private TestBatches() {}

    /** Returns one batch with a record for each timestamp, at offset 0. */
    public static ByteBuf createBatch(
            RandomGenerator random, Compression compression, int valueBytes, boolean compressible, long... timestamps) {
        SimpleRecord[] records = new SimpleRecord[timestamps.length];
        for (int index = 0; index < records.length; index++) {
            byte[] value = new byte[valueBytes];
            if (compressible) {
                Arrays.fill(value, (byte) random.nextInt());
            } else {
                random.nextBytes(value);
            }
            records[index] = new SimpleRecord(timestamps[index], value);
        }
        return Unpooled.copiedBuffer(
                MemoryRecords.withRecords(compression, records).buffer());
    }

    /** Returns the first batch of the producer {@code producerId}. */
    public static ByteBuf createIdempotentBatch(long producerId) {
        return Unpooled.copiedBuffer(MemoryRecords.withIdempotentRecords(
                        Compression.NONE, producerId, (short) 0, 0, new SimpleRecord(1000, new byte[10]))
                .buffer());
    }

    /** Splits the readable bytes into batches. */
    public static List<ByteBuf> splitBatches(ByteBuf batches) {
        List<ByteBuf> result = new ArrayList<>();
        for (int index = batches.readerIndex(); index < batches.writerIndex(); ) {
            int sizeBytes = RecordBatches.getSizeBytes(batches, index);
            result.add(batches.slice(index, sizeBytes));
            index += sizeBytes;
        }
        return result;
    }
}
