package io.tierlog.common.format;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.LogPosition;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Accessors and integrity checks for Kafka's record batch format, version 2. {@code index} is the absolute index of the
 * first byte of a batch. No method changes the reader or writer index of a buffer.
 */
public final class RecordBatches {
    /** The size of a batch without its records. */
    public static final int HEADER_BYTES = 61;

    /** The largest batch that is stored, whatever a topic's {@code max.message.bytes} allows. */
    public static final int MAX_BATCH_BYTES = 16 * 1024 * 1024;

    /** The size of the leading fields that {@link #getSizeBytes} needs. */
    public static final int SIZE_PREFIX_BYTES = 12;

    /** The segment checksum of no batches. */
    public static final long INITIAL_CHECKSUM = 0x544945524C4F4731L;

    /** The value of {@code expectedEpoch} that accepts every leader epoch. */
    public static final int ANY_EPOCH = Integer.MIN_VALUE;

    public static final long NO_PRODUCER_ID = -1;
    public static final long NO_TIMESTAMP = -1;

    public static final byte MAGIC = 2;
    public static final int MAGIC_INDEX = 16;
    public static final int CRC_INDEX = 17;
    public static final int ATTRIBUTES_INDEX = 21;
    public static final int MAX_TIMESTAMP_INDEX = 35;
    public static final int BASE_SEQUENCE_INDEX = 53;
    public static final int CODEC_MASK = 0x07;
    public static final int LOG_APPEND_TIME_FLAG = 0x08;
    public static final int TRANSACTIONAL_FLAG = 0x10;
    public static final int CONTROL_FLAG = 0x20;

    private static final int LENGTH_INDEX = 8;
    private static final int LEADER_EPOCH_INDEX = 12;
    private static final int LAST_OFFSET_DELTA_INDEX = 23;
    private static final int BASE_TIMESTAMP_INDEX = 27;
    private static final int PRODUCER_ID_INDEX = 43;
    private static final int PRODUCER_EPOCH_INDEX = 51;

    private static final int RECORD_COUNT_INDEX = 57;

    private RecordBatches() {}

    /** Returns the size of the whole batch. In unverified bytes it may have any value, also a negative one. */
    public static int getSizeBytes(ByteBuf buffer, int index) {
        return SIZE_PREFIX_BYTES + buffer.getInt(index + LENGTH_INDEX);
    }

    public static long getBaseOffset(ByteBuf buffer, int index) {
        return buffer.getLong(index);
    }

    /** Returns the exclusive end offset. */
    public static long getEndOffset(ByteBuf buffer, int index) {
        return getBaseOffset(buffer, index) + getLastOffsetDelta(buffer, index) + 1;
    }

    /** Returns the end offset of the last batch in {@code batches}, whose readable bytes are one or more whole batches. */
    public static long findEndOffset(ByteBuf batches) {
        int index = batches.readerIndex();
        while (index + getSizeBytes(batches, index) < batches.writerIndex()) {
            index += getSizeBytes(batches, index);
        }
        return getEndOffset(batches, index);
    }

    public static int getLastOffsetDelta(ByteBuf buffer, int index) {
        return buffer.getInt(index + LAST_OFFSET_DELTA_INDEX);
    }

    public static int getLeaderEpoch(ByteBuf buffer, int index) {
        return buffer.getInt(index + LEADER_EPOCH_INDEX);
    }

    public static int getCrc(ByteBuf buffer, int index) {
        return buffer.getInt(index + CRC_INDEX);
    }

    public static short getAttributes(ByteBuf buffer, int index) {
        return buffer.getShort(index + ATTRIBUTES_INDEX);
    }

    /** Returns Kafka's id of the compression codec; 0 is none. */
    public static int getCodecId(ByteBuf buffer, int index) {
        return getAttributes(buffer, index) & CODEC_MASK;
    }

    /** Returns whether every record has the timestamp {@link #getMaxTimestamp}, whatever its own delta is. */
    public static boolean hasLogAppendTime(ByteBuf buffer, int index) {
        return (getAttributes(buffer, index) & LOG_APPEND_TIME_FLAG) != 0;
    }

    /** Returns whether the batch holds records of a transaction, or its marker. */
    public static boolean isTransactional(ByteBuf buffer, int index) {
        return (getAttributes(buffer, index) & TRANSACTIONAL_FLAG) != 0;
    }

    /** Returns whether the batch is the commit or abort marker of a transaction. */
    public static boolean isControlBatch(ByteBuf buffer, int index) {
        return (getAttributes(buffer, index) & CONTROL_FLAG) != 0;
    }

    public static long getBaseTimestamp(ByteBuf buffer, int index) {
        return buffer.getLong(index + BASE_TIMESTAMP_INDEX);
    }

    public static long getMaxTimestamp(ByteBuf buffer, int index) {
        return buffer.getLong(index + MAX_TIMESTAMP_INDEX);
    }

    public static long getProducerId(ByteBuf buffer, int index) {
        return buffer.getLong(index + PRODUCER_ID_INDEX);
    }

    public static short getProducerEpoch(ByteBuf buffer, int index) {
        return buffer.getShort(index + PRODUCER_EPOCH_INDEX);
    }

    public static int getBaseSequence(ByteBuf buffer, int index) {
        return buffer.getInt(index + BASE_SEQUENCE_INDEX);
    }

    /** Returns whether a link has copied this batch of records. It then has a producer id but no sequence, which no client may send. */
    public static boolean isImported(ByteBuf buffer, int index) {
        return getBaseSequence(buffer, index) < 0 && getProducerId(buffer, index) >= 0;
    }

    /** Sets the producer's fields, which the batch's CRC covers. */
    public static void setProducer(ByteBuf buffer, int index, long producerId, int producerEpoch, int baseSequence) {
        buffer.setLong(index + PRODUCER_ID_INDEX, producerId)
                .setShort(index + PRODUCER_EPOCH_INDEX, producerEpoch)
                .setInt(index + BASE_SEQUENCE_INDEX, baseSequence);
    }

    public static int getRecordCount(ByteBuf buffer, int index) {
        return buffer.getInt(index + RECORD_COUNT_INDEX);
    }

    /** Sets the base timestamp, which the batch's CRC covers. */
    public static void setBaseTimestamp(ByteBuf buffer, int index, long timestamp) {
        buffer.setLong(index + BASE_TIMESTAMP_INDEX, timestamp);
    }

    /** Sets the length and the CRC of the batch that occupies {@code batch} from index 0 to its writer index. */
    public static void updateLengthAndCrc(ByteBuf batch) {
        batch.setInt(LENGTH_INDEX, batch.writerIndex() - SIZE_PREFIX_BYTES);
        batch.setInt(
                CRC_INDEX,
                Checksums.computeCrc32c(batch.nioBuffer(ATTRIBUTES_INDEX, batch.writerIndex() - ATTRIBUTES_INDEX)));
    }

    /** Returns a batch on the heap that takes {@code offsetCount} offsets from {@code baseOffset} on, without records, producer and epoch. */
    public static ByteBuf createEmptyBatch(long baseOffset, int offsetCount) {
        ByteBuf batch = Unpooled.wrappedBuffer(new byte[HEADER_BYTES])
                .setByte(MAGIC_INDEX, MAGIC)
                .setInt(LAST_OFFSET_DELTA_INDEX, offsetCount - 1)
                .setLong(BASE_TIMESTAMP_INDEX, NO_TIMESTAMP)
                .setLong(MAX_TIMESTAMP_INDEX, NO_TIMESTAMP)
                .setLong(PRODUCER_ID_INDEX, NO_PRODUCER_ID)
                .setShort(PRODUCER_EPOCH_INDEX, -1)
                .setInt(BASE_SEQUENCE_INDEX, -1);
        assignPosition(batch, 0, baseOffset, LogPosition.NO_EPOCH);
        updateLengthAndCrc(batch);
        return batch;
    }

    /** Sets the two fields that a leader assigns. The batch's CRC does not cover them. */
    public static void assignPosition(ByteBuf buffer, int index, long baseOffset, int leaderEpoch) {
        buffer.setLong(index, baseOffset);
        buffer.setInt(index + LEADER_EPOCH_INDEX, leaderEpoch);
    }

    /**
     * Extends a segment checksum, which starts at {@link #INITIAL_CHECKSUM}, by one batch. It covers the batch's CRC and
     * the header fields outside that CRC, so it identifies the bytes only of batches that have been verified.
     */
    public static long updateChecksum(long checksum, ByteBuf buffer, int index) {
        long result = mixBits(checksum ^ getBaseOffset(buffer, index));
        // The length and the leader epoch are adjacent.
        result = mixBits(result ^ buffer.getLong(index + LENGTH_INDEX));
        return mixBits(result ^ getCrc(buffer, index));
    }

    /** Extends a segment checksum by all readable batches, which have been verified. */
    public static long updateChecksum(long checksum, ByteBuf batches) {
        long result = checksum;
        for (int index = batches.readerIndex(); index < batches.writerIndex(); index += getSizeBytes(batches, index)) {
            result = updateChecksum(result, batches, index);
        }
        return result;
    }

    /** Returns the size of the leading readable batches that have no records. */
    public static int findEmptyPrefixBytes(ByteBuf batches) {
        int index = batches.readerIndex();
        while (index < batches.writerIndex() && getRecordCount(batches, index) == 0) {
            index += getSizeBytes(batches, index);
        }
        return index - batches.readerIndex();
    }

    /** Returns the size of the first readable batch and of the following ones that fit into {@code limitBytes} with it. */
    public static int findPrefixBytes(ByteBuf batches, int limitBytes) {
        if (batches.readableBytes() <= limitBytes) {
            return batches.readableBytes();
        }
        int sizeBytes = getSizeBytes(batches, batches.readerIndex());
        while (sizeBytes < batches.readableBytes()) {
            int nextSizeBytes = sizeBytes + getSizeBytes(batches, batches.readerIndex() + sizeBytes);
            if (nextSizeBytes > limitBytes) {
                break;
            }
            sizeBytes = nextSizeBytes;
        }
        return sizeBytes;
    }

    /** Verifies all readable bytes; see {@link #verifyBatches(ByteBuf, int, int, long, int)}. */
    public static long verifyBatches(ByteBuf batches, long expectedOffset, int expectedEpoch)
            throws CorruptDataException {
        return verifyBatches(batches, batches.readerIndex(), batches.readableBytes(), expectedOffset, expectedEpoch);
    }

    /**
     * Verifies that {@code length} bytes at {@code index} are whole batches of {@code expectedEpoch} with correct CRCs
     * and consecutive offsets from {@code expectedOffset} on. Several threads may verify one buffer.
     *
     * @return the exclusive end offset of the last batch
     */
    public static long verifyBatches(ByteBuf buffer, int index, int length, long expectedOffset, int expectedEpoch)
            throws CorruptDataException {
        ByteBuffer view = buffer.nioBuffer(index, length);
        int viewShift = view.position() - index;
        CRC32C crc = new CRC32C();
        long offset = expectedOffset;
        int endIndex = index + length;
        for (int batchIndex = index; batchIndex < endIndex; ) {
            int sizeBytes = verifyHeader(buffer, batchIndex, endIndex - batchIndex, offset, expectedEpoch);
            view.limit(viewShift + batchIndex + sizeBytes).position(viewShift + batchIndex + ATTRIBUTES_INDEX);
            crc.reset();
            crc.update(view);
            checkField(offset, "crc", Integer.toUnsignedLong(getCrc(buffer, batchIndex)), crc.getValue());
            offset = getEndOffset(buffer, batchIndex);
            batchIndex += sizeBytes;
        }
        return offset;
    }

    /** Returns the size of the batch after checking everything in its header but the CRC. */
    private static int verifyHeader(ByteBuf buffer, int index, int availableBytes, long offset, int expectedEpoch)
            throws CorruptDataException {
        if (availableBytes < HEADER_BYTES) {
            throw new CorruptDataException(
                    "The batch at offset=%d is incomplete: availableBytes=%d".formatted(offset, availableBytes));
        }
        int sizeBytes = getSizeBytes(buffer, index);
        if (sizeBytes < HEADER_BYTES || sizeBytes > availableBytes) {
            throw new CorruptDataException("The batch at offset=%d has sizeBytes=%d, with availableBytes=%d"
                    .formatted(offset, sizeBytes, availableBytes));
        }
        checkField(offset, "magic", buffer.getByte(index + MAGIC_INDEX), MAGIC);
        checkField(offset, "baseOffset", getBaseOffset(buffer, index), offset);
        if (expectedEpoch != ANY_EPOCH) {
            checkField(offset, "leaderEpoch", getLeaderEpoch(buffer, index), expectedEpoch);
        }
        if (getEndOffset(buffer, index) <= offset) {
            throw new CorruptDataException("The batch at offset=%d has lastOffsetDelta=%d"
                    .formatted(offset, getLastOffsetDelta(buffer, index)));
        }
        return sizeBytes;
    }

    private static void checkField(long offset, String name, long actual, long expected) throws CorruptDataException {
        if (actual != expected) {
            throw new CorruptDataException(
                    "The batch at offset=%d has %s=%d, expected %d".formatted(offset, name, actual, expected));
        }
    }

    /** A bijection in which every input bit affects the low and the high half. */
    public static long mixBits(long value) {
        long product = value * 0x9E3779B97F4A7C15L;
        return product ^ (product >>> 29);
    }
}
