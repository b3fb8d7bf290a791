package io.tierlog.benchmark.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.junit.jupiter.api.Test;

class RecordFactoryTest {
    @Test
    void createsEventsThatZstdCompressesAboutFourTimes() {
        assertThat(measureCompressionRatio(false)).isBetween(3.6, 4.5);
    }

    @Test
    void createsIncompressibleRecords() {
        assertThat(measureCompressionRatio(true)).isBetween(0.95, 1.05);
    }

    @Test
    void givesTheBusiestFleetKeyOnePercent() {
        assertThat(new KeySpace(4000, 0.536, 200).getWeight(0)).isBetween(0.0095, 0.0105);
    }

    private static double measureCompressionRatio(boolean incompressible) {
        RecordFactory factory = new RecordFactory(1, 1000, incompressible, 32 << 20);
        SplittableRandom random = new SplittableRandom(2);
        MemoryRecordsBuilder builder = MemoryRecords.builder(
                ByteBuffer.allocate(1 << 20), Compression.zstd().build(), TimestampType.CREATE_TIME, 0);
        double valueBytes = 0;
        for (int sequence = 0; sequence < 500; sequence++) {
            byte[] value = factory.createValue(random, random.nextInt(60_000), sequence, random.nextLong(1L << 36));
            assertThat(value.length).isBetween(800, 1200);
            builder.append(0, null, value);
            valueBytes += value.length;
        }
        return valueBytes / builder.build().sizeInBytes();
    }
}
