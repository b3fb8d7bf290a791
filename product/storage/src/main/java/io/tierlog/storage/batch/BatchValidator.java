package io.tierlog.storage.batch;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.RecordBatches;
import java.io.IOException;
import java.util.zip.CRC32C;
import org.apache.kafka.common.protocol.Errors;

/** Checks the batches that producers send. It holds decompression buffers, so each thread has its own instance. */
public final class BatchValidator {
    /** The value of {@code logAppendTimeMs} that keeps the producer's timestamps. */
    public static final long CREATE_TIME = -1;

    /** A batch may decompress to this size, or to {@link #DECOMPRESSED_LIMIT_RATIO} times its size limit if that is more. */
    public static final int DECOMPRESSED_LIMIT_BYTES = 64 * 1024 * 1024;

    public static final int DECOMPRESSED_LIMIT_RATIO = 8;

    private final RecordScanner scanner = new RecordScanner();
    private final CRC32C crc = new CRC32C();
    private int nullKeyCount;

    /**
     * Checks that the readable bytes of {@code records} are exactly one valid batch, then sets its timestamp type, maximum
     * timestamp and CRC in the buffer where they differ from the correct values.
     *
     * @param logAppendTimeMs the timestamp for all records, or {@link #CREATE_TIME}
     * @param allowedTimestamps the limits for the timestamps that the producer has set
     * @throws RequestException with the error code for the producer
     */
    public void validateBatch(
            ByteBuf records, int maxMessageBytes, long logAppendTimeMs, TimestampRange allowedTimestamps) {
        validateWithinLimit(records, maxMessageBytes, logAppendTimeMs, allowedTimestamps, Long.MAX_VALUE);
    }

    /**
     * Like {@link #validateBatch}, but returns false, with {@code records} unchanged, if the decision needs more than {@code
     * workLimitBytes} of decompressed records.
     */
    public boolean validateWithinLimit(
            ByteBuf records,
            int maxMessageBytes,
            long logAppendTimeMs,
            TimestampRange allowedTimestamps,
            long workLimitBytes) {
        int index = records.readerIndex();
        checkFraming(records, index, maxMessageBytes);
        int actualCrc = computeCrc(records, index, crc);
        if (actualCrc != RecordBatches.getCrc(records, index)) {
            throw new RequestException(
                    Errors.CORRUPT_MESSAGE,
                    "The batch has crc=0x%08x, but its bytes have crc=0x%08x"
                            .formatted(RecordBatches.getCrc(records, index), actualCrc));
        }
        checkAttributes(RecordBatches.getAttributes(records, index));
        checkProducer(records, index);
        long maxRecordBytes = Math.max(DECOMPRESSED_LIMIT_BYTES, (long) DECOMPRESSED_LIMIT_RATIO * maxMessageBytes);
        long maxTimestamp;
        try {
            maxTimestamp = checkRecords(records, index, Math.min(maxRecordBytes, workLimitBytes), allowedTimestamps);
        } catch (SizeLimitException e) {
            if (e.getLimitBytes() == workLimitBytes) {
                return false;
            }
            throw new RequestException(Errors.MESSAGE_TOO_LARGE, String.valueOf(e.getMessage()));
        } catch (IOException e) {
            throw createInvalidRecord("The batch has malformed records: " + e.getMessage());
        }
        boolean isCreateTime = logAppendTimeMs == CREATE_TIME;
        setTimestamp(records, index, isCreateTime, isCreateTime ? maxTimestamp : logAppendTimeMs, crc);
        return true;
    }

    /** Refuses the batch that has just been validated, for a compacted topic, unless each of its records has a key. */
    public void requireKeys() {
        if (nullKeyCount > 0) {
            throw createInvalidRecord(
                    "A topic with cleanup.policy=compact needs a key in every record, but the batch has nullKeyCount="
                            + nullKeyCount);
        }
    }

    /** Returns how many bytes this validator has decompressed since its creation. */
    public long getDecompressedBytes() {
        return scanner.getDecompressedBytes();
    }

    /** Raises the log append time of the validated {@code batch} to {@code minTimeMs}, if it is lower. */
    public static void raiseLogAppendTime(ByteBuf batch, long minTimeMs) {
        if (RecordBatches.getMaxTimestamp(batch, batch.readerIndex()) < minTimeMs) {
            setTimestamp(batch, batch.readerIndex(), false, minTimeMs, new CRC32C());
        }
    }

    private static void checkFraming(ByteBuf records, int index, int maxMessageBytes) {
        int readableBytes = records.readableBytes();
        if (readableBytes == 0) {
            throw createInvalidRecord("Expected one record batch, but the records have sizeBytes=0");
        }
        if (readableBytes > RecordBatches.MAGIC_INDEX) {
            byte magic = records.getByte(index + RecordBatches.MAGIC_INDEX);
            if (magic != RecordBatches.MAGIC) {
                throw createInvalidRecord(
                        "The batch has magic=" + magic + "; only record batch version 2 is supported");
            }
        }
        int sizeBytes = readableBytes < RecordBatches.HEADER_BYTES ? 0 : RecordBatches.getSizeBytes(records, index);
        if (sizeBytes < RecordBatches.HEADER_BYTES || sizeBytes > readableBytes) {
            throw new RequestException(
                    Errors.CORRUPT_MESSAGE,
                    "The batch is incomplete: declaredBytes=%d, receivedBytes=%d".formatted(sizeBytes, readableBytes));
        }
        if (sizeBytes < readableBytes) {
            throw createInvalidRecord("Expected exactly one record batch, but %d bytes follow the first one"
                    .formatted(readableBytes - sizeBytes));
        }
        if (sizeBytes > RecordBatches.MAX_BATCH_BYTES) {
            throw new RequestException(
                    Errors.MESSAGE_TOO_LARGE,
                    "The batch has sizeBytes=%d, above the broker's limit of %d"
                            .formatted(sizeBytes, RecordBatches.MAX_BATCH_BYTES));
        }
        if (sizeBytes > maxMessageBytes) {
            throw new RequestException(
                    Errors.MESSAGE_TOO_LARGE,
                    "The batch has sizeBytes=%d, above max.message.bytes=%d".formatted(sizeBytes, maxMessageBytes));
        }
    }

    private static void checkAttributes(short attributes) {
        if ((attributes & RecordBatches.CONTROL_FLAG) != 0) {
            throw createInvalidRecord("Only brokers write control batches: attributes=0x%04x".formatted(attributes));
        }
        if ((attributes
                        & ~(RecordBatches.CODEC_MASK
                                | RecordBatches.TRANSACTIONAL_FLAG
                                | RecordBatches.LOG_APPEND_TIME_FLAG))
                != 0) {
            throw createInvalidRecord("The batch has unsupported attributes=0x%04x".formatted(attributes));
        }
    }

    private static void checkProducer(ByteBuf records, int index) {
        long producerId = RecordBatches.getProducerId(records, index);
        short producerEpoch = RecordBatches.getProducerEpoch(records, index);
        int baseSequence = RecordBatches.getBaseSequence(records, index);
        if (producerId != RecordBatches.NO_PRODUCER_ID && (producerId < 0 || producerEpoch < 0 || baseSequence < 0)) {
            throw createInvalidRecord(
                    "The batch has a negative value in producerId=%d, producerEpoch=%d, baseSequence=%d"
                            .formatted(producerId, producerEpoch, baseSequence));
        }
    }

    /** Returns the highest timestamp of the records. */
    private long checkRecords(ByteBuf records, int index, long maxRecordBytes, TimestampRange allowedTimestamps)
            throws IOException {
        int recordCount = RecordBatches.getRecordCount(records, index);
        int lastOffsetDelta = RecordBatches.getLastOffsetDelta(records, index);
        if (recordCount <= 0 || lastOffsetDelta != recordCount - 1) {
            throw createInvalidRecord(
                    "The batch has recordCount=%d and lastOffsetDelta=%d".formatted(recordCount, lastOffsetDelta));
        }
        try {
            scanner.openReceivedBatch(records, index, maxRecordBytes);
            return scanRecords(recordCount, RecordBatches.getBaseTimestamp(records, index), allowedTimestamps);
        } finally {
            scanner.closeBatch();
        }
    }

    private long scanRecords(int recordCount, long baseTimestamp, TimestampRange allowedTimestamps) throws IOException {
        long maxTimestamp = RecordBatches.NO_TIMESTAMP;
        nullKeyCount = 0;
        for (int expectedDelta = 0; expectedDelta < recordCount; expectedDelta++) {
            scanner.readRecord();
            nullKeyCount += scanner.getKeyLength() < 0 ? 1 : 0;
            if (scanner.getOffsetDelta() != expectedDelta) {
                throw createInvalidRecord(
                        "A record has offsetDelta=%d, expected %d".formatted(scanner.getOffsetDelta(), expectedDelta));
            }
            long timestamp = baseTimestamp + scanner.getTimestampDelta();
            allowedTimestamps.checkTimestamp(timestamp);
            maxTimestamp = Math.max(maxTimestamp, timestamp);
        }
        if (scanner.hasRemainingBytes()) {
            throw createInvalidRecord("The batch has bytes after the last of recordCount=" + recordCount + " records");
        }
        return maxTimestamp;
    }

    private static void setTimestamp(ByteBuf records, int index, boolean isCreateTime, long maxTimestamp, CRC32C crc) {
        int attributes = (RecordBatches.getAttributes(records, index) & ~RecordBatches.LOG_APPEND_TIME_FLAG)
                | (isCreateTime ? 0 : RecordBatches.LOG_APPEND_TIME_FLAG);
        if (attributes != RecordBatches.getAttributes(records, index)
                || maxTimestamp != RecordBatches.getMaxTimestamp(records, index)) {
            records.setShort(index + RecordBatches.ATTRIBUTES_INDEX, attributes);
            records.setLong(index + RecordBatches.MAX_TIMESTAMP_INDEX, maxTimestamp);
            records.setInt(index + RecordBatches.CRC_INDEX, computeCrc(records, index, crc));
        }
    }

    private static int computeCrc(ByteBuf records, int index, CRC32C crc) {
        int startIndex = index + RecordBatches.ATTRIBUTES_INDEX;
        int length = records.writerIndex() - startIndex;
        crc.reset();
        crc.update(
                records.nioBufferCount() == 1
                        ? records.internalNioBuffer(startIndex, length)
                        : records.nioBuffer(startIndex, length));
        return (int) crc.getValue();
    }

    private static RequestException createInvalidRecord(String message) {
        return new RequestException(Errors.INVALID_RECORD, message);
    }
}
