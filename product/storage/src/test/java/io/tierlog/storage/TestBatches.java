package io.tierlog.storage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;

/** Builds batches with Kafka's own encoder. */
public final class TestBatches {
    private TestBatches() {}

    public static ByteBuf createBatch(
            Compression codec, long producerId, int producerEpoch, int sequence, byte[] value, long... timestamps) {
        MemoryRecordsBuilder builder =
                MemoryRecords.builder(ByteBuffer.allocate(256), codec, TimestampType.CREATE_TIME, 0);
        if (producerId >= 0) {
            builder.setProducerState(producerId, (short) producerEpoch, sequence, false);
        }
        for (long timestamp : timestamps) {
            Header[] headers = timestamp % 2 == 0 ? new Header[0] : new Header[] {new RecordHeader("name", null)};
            builder.append(timestamp, timestamp % 3 == 0 ? null : new byte[] {1, 2}, value, headers);
        }
        return Unpooled.copiedBuffer(builder.build().buffer());
    }

    /** Returns a batch of one record without a producer id. */
    public static ByteBuf createBatch(int valueBytes) {
        byte[] value = new byte[valueBytes];
        Arrays.fill(value, (byte) 7);
        return createBatch(Compression.NONE, -1, -1, -1, value, 1000);
    }

    /** Like {@link #createBatch(int)}, with a value that does not shrink. */
    public static ByteBuf createIncompressibleBatch(RandomGenerator random, int valueBytes) {
        byte[] value = new byte[valueBytes];
        random.nextBytes(value);
        return createBatch(Compression.NONE, -1, -1, -1, value, 1000);
    }

    public static ByteBuf createProducerBatch(long producerId, int producerEpoch, int sequence, int recordCount) {
        return createBatch(Compression.NONE, producerId, producerEpoch, sequence, new byte[1], new long[recordCount]);
    }

    /** Makes the CRC match after the test has changed the batch. */
    public static ByteBuf updateCrc(ByteBuf batch) {
        CRC32C crc = new CRC32C();
        crc.update(batch.nioBuffer(21, batch.writerIndex() - 21));
        return batch.setInt(17, (int) crc.getValue());
    }
}
