package io.tierlog.tiering.compaction;

import io.tierlog.common.SortedLists;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.storage.batch.StoredRecordReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The keys of the consecutive dirty records that fit into the key table. A record is marked as removed only if the window has
 * a later record with its key. One thread at a time adds records; afterwards several may search earlier segments.
 */
final class KeyWindow {
    /** Leaves the indexes of one further segment below {@link Integer#MAX_VALUE}. */
    private static final int MAX_RECORD_COUNT = 1 << 28;

    /** The window's record indexes from {@code firstIndex} on are those of {@code source}. */
    private record IndexRange(SourceSegment source, int firstIndex) {}

    private final KeyTable table;
    private final long salt;
    private final long startOffset;
    private final List<IndexRange> ranges = new ArrayList<>();
    private long lastKeyOffset;
    private boolean hasTombstones;

    /** Creates a window that starts at {@code startOffset} and uses the empty {@code table}. */
    KeyWindow(KeyTable table, long salt, long startOffset) {
        this.table = table;
        this.salt = salt;
        this.startOffset = startOffset;
    }

    long getStartOffset() {
        return startOffset;
    }

    /** Returns the exclusive end offset. Like {@link #isFull}, it is valid between scans. */
    long getEndOffset() {
        if (table.isFull()) {
            return lastKeyOffset + 1;
        }
        return ranges.isEmpty() ? startOffset : ranges.getLast().source().entry.endOffset();
    }

    boolean isFull() {
        return table.isFull() || computeNextIndex() >= MAX_RECORD_COUNT;
    }

    boolean hasTombstones() {
        return hasTombstones;
    }

    /** Returns the visitor that extends the window by the records of {@code source}, until the table is full. */
    SourceReader.BatchVisitor createAppender(SourceSegment source) {
        int firstIndex = computeNextIndex();
        ranges.add(new IndexRange(source, firstIndex));
        StoredRecordReader reader = new StoredRecordReader();
        KeyDigest digest = new KeyDigest(salt);
        return (batches, index, firstRecordIndex) -> {
            if (table.isFull() || RecordBatches.getEndOffset(batches, index) <= startOffset) {
                return;
            }
            reader.readBatch(batches, index, (recordIndex, offset) -> {
                if (offset >= startOffset && !table.isFull() && reader.hasKey()) {
                    hasTombstones |= digest.digestKey(reader);
                    lastKeyOffset = offset;
                    markSuperseded(table.putKey(
                            digest.getHighBits(),
                            digest.getLowBits(),
                            Math.addExact(firstIndex, firstRecordIndex + recordIndex)));
                }
            });
        };
    }

    /** Returns the visitor that marks, before the window, its keys and the tombstones below {@code expiredEndOffset}. */
    SourceReader.BatchVisitor createMarker(SourceSegment source, long expiredEndOffset) {
        long limitOffset = table.isEmpty() ? expiredEndOffset : startOffset;
        StoredRecordReader reader = new StoredRecordReader();
        KeyDigest digest = new KeyDigest(salt);
        BitSet removedRecords = source.removedRecords;
        return (batches, index, firstRecordIndex) -> {
            if (RecordBatches.getBaseOffset(batches, index) >= limitOffset) {
                return;
            }
            reader.readBatch(batches, index, (recordIndex, offset) -> {
                if (offset < limitOffset && reader.hasKey() && !removedRecords.get(firstRecordIndex + recordIndex)) {
                    boolean isTombstone = digest.digestKey(reader);
                    if ((isTombstone && offset < expiredEndOffset)
                            || table.containsKey(digest.getHighBits(), digest.getLowBits())) {
                        removedRecords.set(firstRecordIndex + recordIndex);
                    }
                }
            });
        };
    }

    private int computeNextIndex() {
        return ranges.isEmpty()
                ? 0
                : Math.addExact(ranges.getLast().firstIndex(), ranges.getLast().source().recordCount);
    }

    private void markSuperseded(int windowIndex) {
        if (windowIndex != KeyTable.NO_RECORD) {
            IndexRange range = ranges.get(SortedLists.findFirstAbove(ranges, IndexRange::firstIndex, windowIndex) - 1);
            range.source().removedRecords.set(windowIndex - range.firstIndex());
        }
    }
}
