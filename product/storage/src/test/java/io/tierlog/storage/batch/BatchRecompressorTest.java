package io.tierlog.storage.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.RecordBatches;
import java.util.Collections;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchRecompressorTest {
    private static final int VALUE_BYTES = 1_000_000;

    @ParameterizedTest
    @ValueSource(ints = {2, 40})
    void writesAValidZstdFrameThatDeclaresItsSize(int recordCount) {
        ByteBuf copy = convertToZstd(recordCount);

        new BatchValidator()
                .validateBatch(
                        copy, RecordBatches.MAX_BATCH_BYTES, BatchValidator.CREATE_TIME, TimestampRange.UNLIMITED);
        assertThat(Zstd.getFrameContentSize(ByteBufUtil.getBytes(copy.skipBytes(RecordBatches.HEADER_BYTES))))
                .isGreaterThan((long) recordCount * VALUE_BYTES);
    }

    @Test
    void refusesRecordsAboveTheDecompressedLimitOfZstd() {
        assertThatThrownBy(() -> convertToZstd(101))
                .isInstanceOfSatisfying(
                        RequestException.class,
                        refusal -> assertThat(refusal.getError()).isEqualTo(Errors.MESSAGE_TOO_LARGE));
    }

    private static ByteBuf convertToZstd(int recordCount) {
        SimpleRecord[] records = Collections.nCopies(recordCount, new SimpleRecord(1000, new byte[VALUE_BYTES]))
                .toArray(SimpleRecord[]::new);
        ByteBuf batch = Unpooled.wrappedBuffer(
                MemoryRecords.withRecords(Compression.lz4().build(), records).buffer());
        return BatchRecompressor.recompressBatch(batch, CompressionType.ZSTD.id, 3, RecordBatches.MAX_BATCH_BYTES);
    }
}
