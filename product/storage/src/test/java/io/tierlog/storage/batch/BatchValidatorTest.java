package io.tierlog.storage.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.simulatedio.FuzzRunner;
import io.tierlog.storage.TestBatches;
import java.util.SplittableRandom;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BatchValidatorTest {
    private static final int MAX_BYTES = 1 << 20;

    private final BatchValidator validator = new BatchValidator();

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void acceptsABatchUnchangedAndRepairsItsMaxTimestamp(CompressionType codec) {
        ByteBuf expected = createBatch(codec, 50_000, 5, 9, 2);
        ByteBuf batch =
                Unpooled.buffer().writeZero(3).writeBytes(expected.duplicate()).skipBytes(3);
        validator.validateBatch(batch, MAX_BYTES, BatchValidator.CREATE_TIME, TimestampRange.UNLIMITED);
        assertThat(batch).isEqualTo(expected);

        ByteBuf unset = TestBatches.updateCrc(expected.copy().setLong(RecordBatches.MAX_TIMESTAMP_INDEX, -1));
        validator.validateBatch(unset, MAX_BYTES, BatchValidator.CREATE_TIME, TimestampRange.UNLIMITED);
        assertThat(unset).isEqualTo(expected);
    }

    @Test
    void refusesABatchWithAnyTimestampOutsideTheRange() {
        TimestampRange range = new TimestampRange(5, 9);
        validator.validateBatch(
                createBatch(CompressionType.LZ4, 10, 5, 9), MAX_BYTES, BatchValidator.CREATE_TIME, range);
        validator.validateBatch(
                createBatch(CompressionType.LZ4, 10, RecordBatches.NO_TIMESTAMP),
                MAX_BYTES,
                BatchValidator.CREATE_TIME,
                range);
        for (long timestamp : new long[] {4, 10}) {
            ByteBuf batch = createBatch(CompressionType.LZ4, 10, 6, timestamp, 7);
            assertThatExceptionOfType(RequestException.class)
                    .isThrownBy(() -> validator.validateBatch(batch, MAX_BYTES, BatchValidator.CREATE_TIME, range))
                    .withMessageContaining("timestamp=" + timestamp)
                    .extracting(RequestException::getError)
                    .isEqualTo(Errors.INVALID_TIMESTAMP);
        }
    }

    @Test
    void appliesLogAppendTime() {
        ByteBuf batch = createBatch(CompressionType.LZ4, 10, 5, 9);
        validator.validateBatch(batch, MAX_BYTES, 777, TimestampRange.UNLIMITED);
        RecordBatch decoded = decodeBatch(batch);
        decoded.ensureValid();
        assertThat(decoded.timestampType()).isEqualTo(TimestampType.LOG_APPEND_TIME);
        assertThat(decoded)
                .hasSize(2)
                .allSatisfy(record -> assertThat(record.timestamp()).isEqualTo(777));
    }

    @Test
    void refusesInvalidBatchesWithKafkasErrorCodes() {
        ByteBuf valid = createBatch(CompressionType.NONE, 10, 5, 9);
        assertRefused(Unpooled.EMPTY_BUFFER, Errors.INVALID_RECORD, "sizeBytes=0");
        assertRefused(valid.copy(0, 70), Errors.CORRUPT_MESSAGE, "receivedBytes=70");
        assertRefused(valid.copy().setByte(70, 99), Errors.CORRUPT_MESSAGE, "crc=");
        assertRefused(valid.copy().setByte(16, 1), Errors.INVALID_RECORD, "magic=1");
        assertRefused(Unpooled.copiedBuffer(valid, valid), Errors.INVALID_RECORD, "exactly one");
        assertRefused(createBatch(CompressionType.NONE, MAX_BYTES, 1), Errors.MESSAGE_TOO_LARGE, "max.message.bytes");
        assertInvalid(valid.copy().setShort(21, 0x30), "control");
        assertInvalid(valid.copy().setShort(21, 0x20), "control");
        assertInvalid(valid.copy().setShort(21, 5), "codecId=5");
        assertInvalid(valid.copy().setInt(23, 7), "lastOffsetDelta=7");
        assertInvalid(valid.copy().setInt(23, 0).setInt(57, 1), "bytes after");
        assertInvalid(valid.copy().setInt(23, 2).setInt(57, 3), "end unexpectedly");
        assertInvalid(valid.copy().setByte(64, 2), "offsetDelta=1");
        assertInvalid(valid.copy().setByte(61, 2), "length=1");
        assertInvalid(valid.copy().setLong(43, 4), "producerEpoch=-1");
    }

    @Test
    void boundsTheDecompressedSize() {
        assertRefused(
                createBatch(CompressionType.ZSTD, 1 << 20, new long[65]), Errors.MESSAGE_TOO_LARGE, "decompressed");
        // The first snappy block follows a 16-byte header and its length; it now declares 2 GiB.
        ByteBuf snappy = createBatch(CompressionType.SNAPPY, 100, 1);
        assertInvalid(snappy.setInt(61 + 20, 0xFFFFFFFF).setByte(61 + 24, 7), "decompressedLength=2147483647");
    }

    /** Kafka's decoder stands for the consumers: it must be able to read whatever is accepted. */
    @Test
    void refusesOrAcceptsMutatedBatchesWithoutAnyOtherFailure() {
        int[] acceptedCount = {0};
        FuzzRunner.runSeeds(10_000, seed -> {
            SplittableRandom random = new SplittableRandom(seed);
            CompressionType codec = CompressionType.values()[random.nextInt(5)];
            ByteBuf batch = createBatch(
                    codec,
                    random.nextInt(40),
                    random.longs(random.nextInt(1, 5), 0, 1000).toArray());
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                batch.setByte(random.nextInt(8, batch.writerIndex()), random.nextBoolean() ? random.nextInt() : -1);
            }
            if (random.nextInt(8) == 0) {
                batch.writerIndex(random.nextInt(22, batch.writerIndex())).setInt(8, batch.writerIndex() - 12);
            }
            try {
                validator.validateBatch(
                        TestBatches.updateCrc(batch), MAX_BYTES, BatchValidator.CREATE_TIME, TimestampRange.UNLIMITED);
            } catch (RequestException _) {
                return;
            }
            acceptedCount[0]++;
            RecordBatch decoded = decodeBatch(batch);
            decoded.ensureValid();
            assertThat(decoded).hasSize(RecordBatches.getRecordCount(batch, 0));
        });
        assertThat(acceptedCount[0]).isPositive();
    }

    private static ByteBuf createBatch(CompressionType codec, int valueBytes, long... timestamps) {
        return TestBatches.createBatch(Compression.of(codec).build(), -1, -1, -1, new byte[valueBytes], timestamps);
    }

    private static RecordBatch decodeBatch(ByteBuf batch) {
        return MemoryRecords.readableRecords(batch.nioBuffer())
                .batches()
                .iterator()
                .next();
    }

    private void assertInvalid(ByteBuf batch, String expectedText) {
        assertRefused(TestBatches.updateCrc(batch), Errors.INVALID_RECORD, expectedText);
    }

    private void assertRefused(ByteBuf batch, Errors expectedError, String expectedText) {
        assertThatExceptionOfType(RequestException.class)
                .isThrownBy(() ->
                        validator.validateBatch(batch, MAX_BYTES, BatchValidator.CREATE_TIME, TimestampRange.UNLIMITED))
                .withMessageContaining(expectedText)
                .extracting(RequestException::getError)
                .isEqualTo(expectedError);
    }
}
