package io.tierlog.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

class RetainedBatchesTest {
    private static final int EPOCH = 3;

    @Test
    void continuesAfterADamagedBlockWithoutTakingAValueForABatch() {
        byte[] damaged = createBatch(11, EPOCH, createBatch(500, 0, new byte[1]));
        Arrays.fill(damaged, 0, 30, (byte) 0);
        ByteBuffer content = ByteBuffer.allocate(1000)
                .put(createBatch(10, EPOCH, new byte[1]))
                .put(new byte[100])
                .put(damaged)
                .put(createBatch(12, EPOCH, new byte[1]))
                .put(createBatch(13, EPOCH, new byte[1]), 0, 65)
                .flip();
        RetainedBatches batches = new RetainedBatches("00000000000000000010-3.log", content);

        assertThat(Stream.generate(batches::readNextBatch).takeWhile(Objects::nonNull))
                .map(RecordBatch::baseOffset)
                .containsExactly(10L, 12L);
        assertThat(batches.getSkippedBytes()).isEqualTo(100 + damaged.length + 65);
    }

    private static byte[] createBatch(long offset, int epoch, byte[] value) {
        return Utils.toArray(MemoryRecords.withRecords(offset, Compression.NONE, epoch, new SimpleRecord(value))
                .buffer());
    }
}
