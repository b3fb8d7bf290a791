package io.tierlog.simulation.client;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Builds the batches of simulated producers. A record is identified by the 8 bytes that start its value. */
public final class TestRecords {
    /** Timestamps lie in {@code [0, TIMESTAMP_RANGE)}, in no order. */
    public static final int TIMESTAMP_RANGE = 100_000;

    private TestRecords() {}

    public static long getTimestamp(long recordId) {
        return ((recordId * 0x9E3779B97F4A7C15L) >>> 1) % TIMESTAMP_RANGE;
    }

    /** Returns a batch of the records {@code [firstRecordId, firstRecordId + recordCount)}; a producer id of -1 means none. */
    public static byte[] createBatch(
            long producerId, int baseSequence, long firstRecordId, int recordCount, RandomGenerator random) {
        return createBatch(producerId, baseSequence, firstRecordId, recordCount, random, false);
    }

    /** With {@code keyed}, for a compacted topic, the records have keys and some are tombstones. */
    static byte[] createBatch(
            long producerId,
            int baseSequence,
            long firstRecordId,
            int recordCount,
            RandomGenerator random,
            boolean keyed) {
        SimpleRecord[] records = new SimpleRecord[recordCount];
        for (int index = 0; index < recordCount; index++) {
            byte[] value = new byte[Long.BYTES + random.nextInt(random.nextInt(8) == 0 ? 3_000 : 400)];
            if (random.nextInt(4) == 0) {
                random.nextBytes(value);
            }
            ByteBuffer.wrap(value).putLong(firstRecordId + index);
            records[index] = keyed
                    ? createKeyedRecord(firstRecordId + index, value, random)
                    : new SimpleRecord(getTimestamp(firstRecordId + index), value);
        }
        Compression compression = random.nextInt(20) == 0 ? Compression.gzip().build() : Compression.NONE;
        MemoryRecords batch = producerId < 0
                ? MemoryRecords.withRecords(compression, records)
                : MemoryRecords.withIdempotentRecords(compression, producerId, (short) 0, baseSequence, records);
        return ByteBufUtil.getBytes(Unpooled.wrappedBuffer(batch.buffer()));
    }

    /** A tombstone has its id in a header. */
    static long readRecordId(Record logRecord) {
        return (logRecord.hasValue() ? logRecord.value() : ByteBuffer.wrap(logRecord.headers()[0].value())).getLong();
    }

    private static SimpleRecord createKeyedRecord(long recordId, byte[] value, RandomGenerator random) {
        byte[] key = {(byte) random.nextInt(random.nextBoolean() ? 4 : 200)};
        return random.nextInt(5) == 0
                ? new SimpleRecord(getTimestamp(recordId), key, null, new Header[] {
                    new RecordHeader("id", Arrays.copyOf(value, Long.BYTES))
                })
                : new SimpleRecord(getTimestamp(recordId), key, value);
    }
}
