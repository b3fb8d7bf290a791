package io.tierlog.storage.batch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchComparisonTest {
    private static final String VALUE = "v".repeat(40_000);

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void comparesEverythingButTimestampsAndCodecs(String codec) throws IOException {
        ByteBuf original = createBatch("gzip", 1, "key", VALUE + "a", "header");

        assertThat(BatchComparison.haveSameRecords(original, createBatch(codec, 90_000, "key", VALUE + "a", "header")))
                .isTrue();
        for (ByteBuf other : List.of(
                createBatch(codec, 1, "kez", VALUE + "a", "header"),
                createBatch(codec, 1, "key", VALUE + "b", "header"),
                createBatch(codec, 1, "key", VALUE, "header"),
                createBatch(codec, 1, "key", VALUE + "a", "heades"))) {
            assertThat(BatchComparison.haveSameRecords(original, other)).isFalse();
        }
    }

    private static ByteBuf createBatch(String codec, long timestamp, String key, String value, String header) {
        return Unpooled.wrappedBuffer(MemoryRecords.withRecords(
                        Compression.of(codec).build(),
                        new SimpleRecord(0, (byte[]) null, null),
                        new SimpleRecord(timestamp, key.getBytes(UTF_8), value.getBytes(UTF_8), new Header[] {
                            new RecordHeader("name", header.getBytes(UTF_8))
                        }))
                .buffer());
    }
}
