package io.tierlog.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.transaction.TransactionMarkers;
import io.tierlog.metadata.decision.Restoration;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchConverterTest {
    private static MemoryRecords createBatch(byte magic, Compression compression, long... offsets) {
        MemoryRecordsBuilder builder = MemoryRecords.builder(
                ByteBuffer.allocate(256), magic, compression, TimestampType.CREATE_TIME, offsets[0]);
        for (long offset : offsets) {
            builder.appendWithOffset(offset, 1000 + offset, null, Utils.utf8("value-" + offset));
        }
        return builder.build();
    }

    /** Also checks that the batches are consecutive and intact. */
    private static MemoryRecords convertBatches(MemoryRecords records, long startOffset) throws Exception {
        ByteBuf batches = Unpooled.copiedBuffer(BatchConverter.convertBatches(records, startOffset, Long.MAX_VALUE)
                .toArray(ByteBuf[]::new));
        RecordBatches.verifyBatches(batches, startOffset, RecordBatches.ANY_EPOCH);
        return MemoryRecords.readableRecords(batches.nioBuffer());
    }

    private static List<String> formatRecords(MemoryRecords records) {
        List<String> lines = new ArrayList<>();
        records.records()
                .forEach(record ->
                        lines.add(record.offset() + " " + record.timestamp() + " " + Utils.utf8(record.value())));
        return lines;
    }

    @Test
    void fillsAGapThatExceedsOneBatch() throws Exception {
        long offset = 5_000_000_000L;
        MemoryRecords result = convertBatches(createBatch(RecordBatch.MAGIC_VALUE_V2, Compression.NONE, offset), 7);
        assertThat(formatRecords(result)).containsExactly("5000000000 5000001000 value-5000000000");
    }

    @ParameterizedTest
    @ValueSource(bytes = {1, 2})
    void cutsABatchThatBeginsBelowTheStart(byte magic) throws Exception {
        MemoryRecords result =
                convertBatches(createBatch(magic, Compression.gzip().build(), 10, 11, 14, 15), 12);
        assertThat(formatRecords(result)).containsExactly("14 1014 value-14", "15 1015 value-15");
    }

    @Test
    void convertsMessagesWithoutTimestamps() throws Exception {
        MemoryRecords result = convertBatches(createBatch(RecordBatch.MAGIC_VALUE_V0, Compression.NONE, 3, 4), 3);
        assertThat(formatRecords(result)).containsExactly("3 -1 value-3", "4 -1 value-4");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void givesAMarkerItsOutcomeAndAnIdThatNoControllerAllocates(boolean committed) throws Exception {
        var marker = new EndTransactionMarker(committed ? ControlRecordType.COMMIT : ControlRecordType.ABORT, 1);
        ByteBuf batch =
                Unpooled.wrappedBuffer(convertBatches(MemoryRecords.withEndTransactionMarker(5, (short) 2, marker), 0)
                        .buffer());
        assertThat(TransactionMarkers.isAbortMarker(batch, 0)).isEqualTo(!committed);
        assertThat(RecordBatches.getProducerId(batch, 0)).isGreaterThan((Restoration.MAX_GENERATION + 1L) << 48);
    }

    @Test
    void beginsNoTransactionWithABatchThatCompactionHasEmptied() throws Exception {
        ByteBuffer buffer = ByteBuffer.allocate(RecordBatches.HEADER_BYTES);
        DefaultRecordBatch.writeEmptyHeader(
                buffer,
                RecordBatch.MAGIC_VALUE_V2,
                5,
                (short) 0,
                0,
                4,
                9,
                0,
                TimestampType.CREATE_TIME,
                1000,
                true,
                false);
        RecordBatch batch =
                convertBatches(MemoryRecords.readableRecords(buffer.flip()), 4).firstBatch();
        assertThat(batch.isTransactional()).isFalse();
        assertThat(batch.nextOffset()).isEqualTo(10);
    }

    @Test
    void refusesACompressedBatchBeforeAllocatingItsDeclaredSize() {
        MemoryRecords records =
                createBatch(RecordBatch.MAGIC_VALUE_V2, Compression.snappy().build(), 0, 1);
        ByteBuf batch = Unpooled.wrappedBuffer(records.buffer());
        // Without the magic of a stream, the payload is one block that starts with its size as a varint.
        batch.setBytes(RecordBatches.HEADER_BYTES, new byte[] {-1, -1, -1, -1, 7});
        RecordBatches.updateLengthAndCrc(batch);
        assertThatThrownBy(() -> BatchConverter.convertBatches(records, 1, 2))
                .isInstanceOf(CorruptRecordException.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 5000, 20_000})
    void copiesOnlyTheBuffersThatHaveAGap(int gapInterval) throws Exception {
        ByteBuffer fetched = ByteBuffer.allocate(1 << 20);
        for (int index = 0; index < 10_000; index++) {
            fetched.put(createBatch(RecordBatch.MAGIC_VALUE_V2, Compression.NONE, index + index / gapInterval)
                    .buffer());
        }
        MemoryRecords records = MemoryRecords.readableRecords(fetched.flip());
        List<String> expectedRecords = formatRecords(records);

        List<ByteBuf> buffers = BatchConverter.convertBatches(records, 0, Long.MAX_VALUE);
        assertThat(buffers)
                .hasSizeLessThanOrEqualTo(6)
                .filteredOn(buffer -> buffer.array().length != fetched.capacity())
                .hasSize(Math.min(buffers.size(), 9999 / gapInterval));
        assertThat(formatRecords(convertBatches(records, 0))).isEqualTo(expectedRecords);
    }

    @Test
    void refusesACorruptBatch() {
        MemoryRecords records = createBatch(RecordBatch.MAGIC_VALUE_V2, Compression.NONE, 0);
        records.buffer().put(records.sizeInBytes() - 2, (byte) 1);
        assertThatThrownBy(() -> BatchConverter.convertBatches(records, 0, 1))
                .isInstanceOf(CorruptRecordException.class);
    }

    @Test
    void refusesABaseOffsetAboveTheHighWatermark() {
        MemoryRecords records = createBatch(RecordBatch.MAGIC_VALUE_V2, Compression.NONE, 0);
        records.buffer().putLong(0, 1 << 20);
        assertThatThrownBy(() -> BatchConverter.convertBatches(records, 0, 1))
                .isInstanceOf(CorruptRecordException.class);
    }
}
