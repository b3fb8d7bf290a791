package io.tierlog.storage.producer;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.Decoder;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.storage.AppendedBatch;
import org.jspecify.annotations.Nullable;

/** The recent batches of one producer in one partition, oldest first, in a primitive array. */
final class ProducerHistory {
    /** The number of batches that a client may have in flight on one connection. Their retries get the original offset. */
    static final int RETRY_WINDOW = 5;

    private static final int BASE_OFFSET = 0;
    private static final int MAX_TIMESTAMP = 1;
    private static final int SEQUENCE_AND_DELTA = 2;
    private static final int EPOCH = 3;
    private static final int FIELD_COUNT = 4;
    private static final int ENCODED_BATCH_BYTES = 3 * Long.BYTES + Short.BYTES;

    /** The cluster time of the last append. */
    long lastAppendTimeMs;

    private long[] fields = new long[2 * FIELD_COUNT];
    private int batchCount;

    static ProducerHistory readFrom(ByteBuf input) throws CorruptDataException {
        ProducerHistory history = new ProducerHistory();
        history.lastAppendTimeMs = input.readLong();
        int batchCount = Decoder.readCount(input, "batchCount", ENCODED_BATCH_BYTES);
        if (batchCount == 0) {
            throw new CorruptDataException("A producer has batchCount=0");
        }
        history.fields = new long[(batchCount + 1) * FIELD_COUNT];
        for (int index = 0; index < batchCount; index++) {
            history.addFields(input.readLong(), input.readLong(), input.readLong(), input.readShort());
        }
        return history;
    }

    /** Writes the batches below {@code endOffset} that can still matter; there is at least one. */
    void writeTo(ByteBuf output, long endOffset, long highWatermark) {
        int startIndex = countObsoleteBatches(Math.min(endOffset, highWatermark));
        int endIndex = countBatchesBelow(endOffset);
        output.writeLong(lastAppendTimeMs).writeInt(endIndex - startIndex);
        for (int index = startIndex; index < endIndex; index++) {
            output.writeLong(getField(index, BASE_OFFSET)).writeLong(getField(index, MAX_TIMESTAMP));
            output.writeLong(getField(index, SEQUENCE_AND_DELTA)).writeShort((int) getField(index, EPOCH));
        }
    }

    void addBatch(ByteBuf batch, int index, long highWatermark) {
        if (batchCount * FIELD_COUNT == fields.length) {
            compactFields(highWatermark);
        }
        addFields(
                RecordBatches.getBaseOffset(batch, index),
                RecordBatches.getMaxTimestamp(batch, index),
                packSequence(batch, index),
                RecordBatches.getProducerEpoch(batch, index));
    }

    long getFirstOffset() {
        return getField(0, BASE_OFFSET);
    }

    long getLastOffset() {
        return getField(batchCount - 1, BASE_OFFSET);
    }

    int getEpoch() {
        return (int) getField(batchCount - 1, EPOCH);
    }

    /** Sequence numbers wrap from {@link Integer#MAX_VALUE} to 0. */
    int getNextSequence() {
        long packed = getField(batchCount - 1, SEQUENCE_AND_DELTA);
        return ((int) (packed >>> 32) + (int) packed + 1) & Integer.MAX_VALUE;
    }

    /** Returns the retained batch that has the epoch and the sequence range of {@code batch}, or null. */
    @Nullable
    AppendedBatch findOriginal(ByteBuf batch, int batchIndex) {
        long packed = packSequence(batch, batchIndex);
        short epoch = RecordBatches.getProducerEpoch(batch, batchIndex);
        for (int index = batchCount - 1; index >= 0; index--) {
            if (getField(index, SEQUENCE_AND_DELTA) == packed && getField(index, EPOCH) == epoch) {
                long baseOffset = getField(index, BASE_OFFSET);
                return new AppendedBatch(baseOffset, baseOffset + (int) packed + 1, getField(index, MAX_TIMESTAMP));
            }
        }
        return null;
    }

    /**
     * Returns whether {@code batch} lies wholly before the retained batches, in their epoch. It is then committed: an
     * epoch's sequences have no gap, and only committed batches are dropped.
     */
    boolean isDroppedBatch(ByteBuf batch, int batchIndex) {
        int firstSequence = (int) (getField(0, SEQUENCE_AND_DELTA) >>> 32);
        int distance = (firstSequence - RecordBatches.getBaseSequence(batch, batchIndex)) & Integer.MAX_VALUE;
        // Sequences wrap, so one that is ahead also has a distance, but a larger one than this.
        long maxDistance = Math.min(getFirstOffset(), Integer.MAX_VALUE / 2);
        return getField(0, EPOCH) == RecordBatches.getProducerEpoch(batch, batchIndex)
                && distance > RecordBatches.getLastOffsetDelta(batch, batchIndex)
                && distance <= maxDistance;
    }

    /** Removes the batches from {@code endOffset} on, and returns whether none is left. */
    boolean truncateAt(long endOffset) {
        batchCount = countBatchesBelow(endOffset);
        return batchCount == 0;
    }

    private static long packSequence(ByteBuf batch, int index) {
        return (long) RecordBatches.getBaseSequence(batch, index) << 32
                | RecordBatches.getLastOffsetDelta(batch, index);
    }

    private void addFields(long baseOffset, long maxTimestamp, long sequenceAndDelta, short epoch) {
        int start = batchCount++ * FIELD_COUNT;
        fields[start + BASE_OFFSET] = baseOffset;
        fields[start + MAX_TIMESTAMP] = maxTimestamp;
        fields[start + SEQUENCE_AND_DELTA] = sequenceAndDelta;
        fields[start + EPOCH] = epoch;
    }

    private void compactFields(long highWatermark) {
        int obsoleteCount = countObsoleteBatches(highWatermark);
        batchCount -= obsoleteCount;
        int length = batchCount * FIELD_COUNT;
        boolean hasSuitableLength = length <= fields.length / 4 * 3 && length >= fields.length / 8;
        long[] compacted = hasSuitableLength ? fields : new long[2 * length];
        System.arraycopy(fields, obsoleteCount * FIELD_COUNT, compacted, 0, length);
        fields = compacted;
    }

    /** No truncation can bring a batch back into the retry window once that many later batches are committed. */
    private int countObsoleteBatches(long highWatermark) {
        return Math.max(0, countBatchesBelow(highWatermark) - RETRY_WINDOW);
    }

    private int countBatchesBelow(long offset) {
        int count = batchCount;
        while (count > 0 && getField(count - 1, BASE_OFFSET) >= offset) {
            count--;
        }
        return count;
    }

    private long getField(int index, int field) {
        return fields[index * FIELD_COUNT + field];
    }
}
