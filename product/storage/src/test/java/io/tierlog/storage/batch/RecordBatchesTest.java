package io.tierlog.storage.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.storage.TestBatches;
import io.tierlog.storage.TimestampMatch;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RecordBatchesTest {
    private static final int EPOCH = 3;
    private static final OffsetRange ALL_OFFSETS = new OffsetRange(0, Long.MAX_VALUE);

    @Test
    void detectsEveryChangedByteAndEveryCutInsideABatch() throws IOException {
        ByteBuf batches = createRun(CompressionType.NONE);
        assertThat(RecordBatches.verifyBatches(batches, 10, EPOCH)).isEqualTo(17);
        for (int index = 0; index < batches.writerIndex(); index++) {
            ByteBuf changed = batches.copy().setByte(index, ~batches.getByte(index));
            assertThatThrownBy(() -> RecordBatches.verifyBatches(changed, 10, EPOCH))
                    .isInstanceOf(CorruptDataException.class);
            ByteBuf prefix = batches.slice(0, index);
            if (index != 0 && index != RecordBatches.getSizeBytes(batches, 0)) {
                assertThatThrownBy(() -> RecordBatches.verifyBatches(prefix, 10, EPOCH))
                        .isInstanceOf(CorruptDataException.class);
            }
        }
    }

    @Test
    void checksumDependsOnOffsetLengthEpochAndCrc() {
        ByteBuf batches = createRun(CompressionType.NONE);
        Set<Long> checksums = new HashSet<>(Set.of(RecordBatches.updateChecksum(0, batches, 0)));
        for (int index = 0; index < RecordBatches.ATTRIBUTES_INDEX; index++) {
            ByteBuf changed = batches.copy().setByte(index, ~batches.getByte(index));
            assertThat(checksums.add(RecordBatches.updateChecksum(0, changed, 0)))
                    .isEqualTo(index != RecordBatches.MAGIC_INDEX);
        }
    }

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void findsTimestampsInsideBatches(CompressionType codec) throws IOException {
        ByteBuf batches = createRun(codec);
        assertThat(TimestampSearch.findTimestamp(batches, 45, ALL_OFFSETS))
                .isEqualTo(new TimestampMatch(11, 90, EPOCH));
        assertThat(TimestampSearch.findTimestamp(batches, 45, new OffsetRange(12, 17)))
                .isEqualTo(new TimestampMatch(13, 50, EPOCH));
        assertThat(TimestampSearch.findTimestamp(batches, 91, ALL_OFFSETS)).isNull();
        assertThat(TimestampSearch.findMaxTimestamp(batches, ALL_OFFSETS)).isEqualTo(new TimestampMatch(11, 90, EPOCH));
        assertThat(TimestampSearch.findMaxTimestamp(batches, new OffsetRange(12, 15)))
                .isEqualTo(new TimestampMatch(13, 50, EPOCH));
        assertThat(TimestampSearch.findMaxTimestamp(batches, new OffsetRange(12, 12)))
                .isNull();
    }

    @Test
    void givesEveryRecordTheLogAppendTime() throws IOException {
        ByteBuf batch = TestBatches.createBatch(Compression.NONE, -1, -1, -1, new byte[1], 5, 900, 7);
        new BatchValidator().validateBatch(batch, 1000, 100, TimestampRange.UNLIMITED);
        RecordBatches.assignPosition(batch, 0, 0, EPOCH);
        assertThat(TimestampSearch.findTimestamp(batch, 50, new OffsetRange(2, 3)))
                .isEqualTo(new TimestampMatch(2, 100, EPOCH));
        assertThat(TimestampSearch.findTimestamp(batch, 101, ALL_OFFSETS)).isNull();
        assertThat(TimestampSearch.findMaxTimestamp(batch, ALL_OFFSETS)).isEqualTo(new TimestampMatch(0, 100, EPOCH));
    }

    private static ByteBuf createRun(CompressionType codec) {
        Compression compression = Compression.of(codec).build();
        ByteBuf first = TestBatches.createBatch(compression, -1, -1, -1, new byte[5], 40, 90, 10, 50);
        ByteBuf second = TestBatches.createBatch(compression, -1, -1, -1, new byte[5], 50, 90, 20);
        RecordBatches.assignPosition(first, 0, 10, EPOCH);
        RecordBatches.assignPosition(second, 0, 14, EPOCH);
        return Unpooled.copiedBuffer(first, second);
    }
}
