package io.tierlog.storage.batch;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.storage.TimestampMatch;
import java.io.IOException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.jspecify.annotations.Nullable;

/** Timestamp look-ups in the readable bytes of a buffer, which are verified batches. They may decompress batches. */
public final class TimestampSearch {
    /** A Snappy batch above this size can hold a block of more than 8 MiB, which its decoder allocates whole. */
    private static final int LARGE_SNAPPY_BYTES = 380_000;

    /** Limits the searches of all threads to one such block at a time. */
    private static final Object LARGE_SNAPPY_LOCK = new Object();

    private TimestampSearch() {}

    /** Returns the first record in {@code range} with a timestamp at or after {@code timestamp}, or null. */
    public static @Nullable TimestampMatch findTimestamp(ByteBuf batches, long timestamp, OffsetRange range)
            throws IOException {
        int endIndex = batches.writerIndex();
        for (int index = batches.readerIndex(); index < endIndex; index += RecordBatches.getSizeBytes(batches, index)) {
            if (RecordBatches.getMaxTimestamp(batches, index) >= timestamp && overlapsRange(batches, index, range)) {
                TimestampMatch match = searchBatch(batches, index, timestamp, range);
                if (match != null && match.timestamp() >= timestamp) {
                    return match;
                }
            }
        }
        return null;
    }

    /** Returns the first record with the highest timestamp in {@code range}, or null if the range has no record. */
    public static @Nullable TimestampMatch findMaxTimestamp(ByteBuf batches, OffsetRange range) throws IOException {
        // The header gives the maximum of a batch inside the range, so the records of only one such batch are read.
        int bestIndex = -1;
        long bestTimestamp = Long.MIN_VALUE;
        int endIndex = batches.writerIndex();
        for (int index = batches.readerIndex(); index < endIndex; index += RecordBatches.getSizeBytes(batches, index)) {
            if (!overlapsRange(batches, index, range) || RecordBatches.getRecordCount(batches, index) == 0) {
                continue;
            }
            long timestamp = RecordBatches.getMaxTimestamp(batches, index);
            if (RecordBatches.getBaseOffset(batches, index) < range.startOffset()
                    || RecordBatches.getEndOffset(batches, index) > range.endOffset()) {
                TimestampMatch match = searchBatch(batches, index, timestamp, range);
                if (match == null) {
                    // Compaction has removed the batch's records inside the range.
                    continue;
                }
                timestamp = match.timestamp();
            }
            if (bestIndex < 0 || timestamp > bestTimestamp) {
                bestIndex = index;
                bestTimestamp = timestamp;
            }
        }
        return bestIndex < 0 ? null : searchBatch(batches, bestIndex, bestTimestamp, range);
    }

    /** Combines the results of {@link #findMaxTimestamp} for two ranges, of which {@code earlier} has the lower offsets. */
    public static @Nullable TimestampMatch selectMaximum(
            @Nullable TimestampMatch earlier, @Nullable TimestampMatch later) {
        return earlier == null || (later != null && later.timestamp() > earlier.timestamp()) ? later : earlier;
    }

    private static boolean overlapsRange(ByteBuf batches, int index, OffsetRange range) {
        return Math.max(RecordBatches.getBaseOffset(batches, index), range.startOffset())
                < Math.min(RecordBatches.getEndOffset(batches, index), range.endOffset());
    }

    /** Returns the first record in {@code range} that reaches {@code timestamp}, or else the first of the maxima. */
    private static @Nullable TimestampMatch searchBatch(ByteBuf batches, int index, long timestamp, OffsetRange range)
            throws IOException {
        if (RecordBatches.getCodecId(batches, index) == CompressionType.SNAPPY.id
                && RecordBatches.getSizeBytes(batches, index) > LARGE_SNAPPY_BYTES) {
            synchronized (LARGE_SNAPPY_LOCK) {
                return scanBatch(batches, index, timestamp, range);
            }
        }
        return scanBatch(batches, index, timestamp, range);
    }

    private static @Nullable TimestampMatch scanBatch(ByteBuf batches, int index, long timestamp, OffsetRange range)
            throws IOException {
        long baseOffset = RecordBatches.getBaseOffset(batches, index);
        int epoch = RecordBatches.getLeaderEpoch(batches, index);
        int recordCount = RecordBatches.getRecordCount(batches, index);
        boolean hasLogAppendTime = RecordBatches.hasLogAppendTime(batches, index);
        if (hasLogAppendTime && recordCount > RecordBatches.getLastOffsetDelta(batches, index)) {
            return new TimestampMatch(
                    Math.max(baseOffset, range.startOffset()), RecordBatches.getMaxTimestamp(batches, index), epoch);
        }
        long baseTimestamp = RecordBatches.getBaseTimestamp(batches, index);
        TimestampMatch best = null;
        RecordScanner scanner = new RecordScanner();
        try {
            scanner.openStoredBatch(batches, index);
            for (int count = 0; count < recordCount && (best == null || best.timestamp() < timestamp); count++) {
                scanner.readRecord();
                long offset = baseOffset + scanner.getOffsetDelta();
                long recordTimestamp = hasLogAppendTime
                        ? RecordBatches.getMaxTimestamp(batches, index)
                        : baseTimestamp + scanner.getTimestampDelta();
                if (range.containsOffset(offset) && (best == null || recordTimestamp > best.timestamp())) {
                    best = new TimestampMatch(offset, recordTimestamp, epoch);
                }
            }
        } finally {
            scanner.closeBatch();
        }
        return best;
    }
}
