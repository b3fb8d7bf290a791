package io.tierlog.storage.segment;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.Decoder;
import io.tierlog.common.format.RecordBatches;
import java.util.Arrays;

/**
 * The totals and the sparse index of a segment's batches. An index entry holds the totals of the batches before it, so it
 * serves look-ups by offset and by time, and is a point from which a truncation recomputes the totals. The empty prefix
 * is the implicit entry 0. Not thread-safe, but a {@link #createView view} may be passed to another thread.
 */
public final class SegmentSummary {
    private static final long[] NO_ENTRIES = {};
    private static final int OFFSET = 0;
    private static final int POSITION = 1;
    private static final int MAX_TIMESTAMP = 2;
    private static final int CHECKSUM = 3;
    private static final int FIELD_COUNT = 4;

    private final long startOffset;
    private final int epoch;
    private long endOffset;
    private long sizeBytes;
    private long maxTimestamp = RecordBatches.NO_TIMESTAMP;
    private long checksum = RecordBatches.INITIAL_CHECKSUM;

    /** The entries from 1 on. Existing elements never change, so views share the array. */
    private long[] entries = NO_ENTRIES;

    private int lastEntry;
    private long lastEntryPosition;

    public SegmentSummary(long startOffset, int epoch) {
        this.startOffset = startOffset;
        this.epoch = epoch;
        this.endOffset = startOffset;
    }

    public static SegmentSummary readFrom(ByteBuf input) throws CorruptDataException {
        SegmentSummary summary = new SegmentSummary(input.readLong(), input.readInt());
        summary.endOffset = input.readLong();
        summary.sizeBytes = input.readLong();
        summary.maxTimestamp = input.readLong();
        summary.checksum = input.readLong();
        summary.lastEntry = Decoder.readCount(input, "indexEntryCount", FIELD_COUNT * Long.BYTES);
        if (summary.lastEntry > 0) {
            summary.entries = new long[summary.lastEntry * FIELD_COUNT];
            Arrays.setAll(summary.entries, _ -> input.readLong());
        }
        summary.lastEntryPosition = summary.getEntryPosition(summary.lastEntry);
        return summary;
    }

    public void writeTo(ByteBuf output) {
        output.writeLong(startOffset).writeInt(epoch).writeLong(endOffset).writeLong(sizeBytes);
        output.writeLong(maxTimestamp).writeLong(checksum).writeInt(lastEntry);
        for (int index = 0; index < lastEntry * FIELD_COUNT; index++) {
            output.writeLong(entries[index]);
        }
    }

    /** Adds the next batch, with an index entry if {@code indexIntervalBytes} have passed since the last one. */
    public void addBatch(ByteBuf batch, int index, int indexIntervalBytes) {
        if (sizeBytes - lastEntryPosition >= indexIntervalBytes) {
            addEntry();
        }
        endOffset = RecordBatches.getEndOffset(batch, index);
        sizeBytes += RecordBatches.getSizeBytes(batch, index);
        maxTimestamp = Math.max(maxTimestamp, RecordBatches.getMaxTimestamp(batch, index));
        checksum = RecordBatches.updateChecksum(checksum, batch, index);
    }

    /** Adds all readable batches. */
    void addBatches(ByteBuf batches, int indexIntervalBytes) {
        int endIndex = batches.writerIndex();
        for (int index = batches.readerIndex(); index < endIndex; index += RecordBatches.getSizeBytes(batches, index)) {
            addBatch(batches, index, indexIntervalBytes);
        }
    }

    /** Returns the current state, to which nothing may be added. */
    public SegmentSummary createView() {
        SegmentSummary view = copyTotals();
        view.entries = entries;
        view.lastEntry = lastEntry;
        return view;
    }

    /** Returns a {@linkplain #createView view} of the first batches, whose totals are {@code prefixTotals}. */
    public SegmentSummary createPrefixView(SegmentSummary prefixTotals) {
        SegmentSummary view = prefixTotals.copyTotals();
        view.entries = entries;
        view.lastEntry = lastEntry;
        while (view.lastEntry > 0 && getEntryPosition(view.lastEntry) >= view.sizeBytes) {
            view.lastEntry--;
        }
        return view;
    }

    /** Returns the same totals with an index of only entry 0, which is valid but makes look-ups scan. */
    public SegmentSummary copyTotals() {
        SegmentSummary copy = new SegmentSummary(startOffset, epoch);
        copy.endOffset = endOffset;
        copy.sizeBytes = sizeBytes;
        copy.maxTimestamp = maxTimestamp;
        copy.checksum = checksum;
        return copy;
    }

    /** Returns an independent summary of the batches before {@code entry}. */
    SegmentSummary copyPrefix(int entry) {
        SegmentSummary prefix = new SegmentSummary(startOffset, epoch);
        if (entry > 0) {
            prefix.endOffset = getEntryOffset(entry);
            prefix.sizeBytes = getEntryPosition(entry);
            prefix.maxTimestamp = getEntryMaxTimestamp(entry);
            prefix.checksum = getField(entry, CHECKSUM);
            prefix.entries = Arrays.copyOf(entries, (entry - 1) * FIELD_COUNT);
            prefix.lastEntry = entry - 1;
            prefix.lastEntryPosition = getEntryPosition(entry - 1);
        }
        return prefix;
    }

    /** Returns whether both summaries describe the same batches. */
    boolean hasSameTotals(SegmentSummary other) {
        return startOffset == other.startOffset
                && epoch == other.epoch
                && endOffset == other.endOffset
                && sizeBytes == other.sizeBytes
                && checksum == other.checksum;
    }

    public long getStartOffset() {
        return startOffset;
    }

    public int getEpoch() {
        return epoch;
    }

    public long getEndOffset() {
        return endOffset;
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    public long getMaxTimestamp() {
        return maxTimestamp;
    }

    public long getChecksum() {
        return checksum;
    }

    /** Returns the last entry at or below {@code offset}. */
    int findEntryByOffset(long offset) {
        return findLastEntryBelow(OFFSET, offset + 1);
    }

    /** Returns the last entry before which every timestamp is below {@code timestamp}. */
    int findEntryByTimestamp(long timestamp) {
        return findLastEntryBelow(MAX_TIMESTAMP, timestamp);
    }

    long getEntryOffset(int entry) {
        return entry == 0 ? startOffset : getField(entry, OFFSET);
    }

    long getEntryPosition(int entry) {
        return entry == 0 ? 0 : getField(entry, POSITION);
    }

    long getEntryMaxTimestamp(int entry) {
        return entry == 0 ? RecordBatches.NO_TIMESTAMP : getField(entry, MAX_TIMESTAMP);
    }

    @Override
    public String toString() {
        return "[startOffset=%d, endOffset=%d, epoch=%d, sizeBytes=%d, checksum=%016x]"
                .formatted(startOffset, endOffset, epoch, sizeBytes, checksum);
    }

    private void addEntry() {
        int start = lastEntry++ * FIELD_COUNT;
        if (start == entries.length) {
            entries = Arrays.copyOf(entries, Math.max(4 * FIELD_COUNT, 2 * start));
        }
        entries[start + OFFSET] = endOffset;
        entries[start + POSITION] = sizeBytes;
        entries[start + MAX_TIMESTAMP] = maxTimestamp;
        entries[start + CHECKSUM] = checksum;
        lastEntryPosition = sizeBytes;
    }

    private int findLastEntryBelow(int field, long limit) {
        int low = 0;
        int high = lastEntry;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (getField(middle, field) < limit) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    private long getField(int entry, int field) {
        return entries[(entry - 1) * FIELD_COUNT + field];
    }
}
