package io.tierlog.storage.producer;

/**
 * A fixed-capacity list of the headers of idempotent batches, in offset order. An entry never changes after it has been
 * written, so another thread may read a prefix while the owner writes later entries.
 */
final class BatchEntries {
    static final int ENTRY_BYTES = 40;
    static final int MAX_CAPACITY = 1 << 22;
    static final int NO_ENTRY = -1;

    /**
     * The offset of a placeholder: an entry without records, which carries only the first sequence of a producer whose retained
     * batches all follow the end of a snapshot.
     */
    static final long PLACEHOLDER_OFFSET = -1;

    static final int MAX_PRECEDING_COUNT = (1 << 27) - 1;
    static final BatchEntries EMPTY = new BatchEntries(0);

    private static final int PRODUCER_ID = 0;
    private static final int BASE_OFFSET = 1;
    private static final int MAX_TIMESTAMP = 2;
    private static final int SEQUENCE_AND_COUNT = 3;

    /** The producer epoch in 15 bits, the preceding count in 27, and the distance to the previous entry in 22. */
    private static final int EPOCH_AND_LINKS = 4;

    private static final int FIELD_COUNT = ENTRY_BYTES / Long.BYTES;

    /** Pages stay below the size from which the G1 collector gives an array whole regions. */
    private static final int PAGE_ENTRY_COUNT = 4096;

    /**
     * The values of one entry.
     *
     * @param precedingCount how many sequences directly before {@code sequence} the log has held, at least
     */
    record Batch(
            long producerId,
            int epoch,
            int sequence,
            int recordCount,
            int precedingCount,
            long baseOffset,
            long maxTimestamp) {}

    private final long[][] pages;
    private final int capacity;

    BatchEntries(int capacity) {
        this.capacity = capacity;
        pages = new long[Math.ceilDiv(capacity, PAGE_ENTRY_COUNT)][];
        for (int page = 0; page < pages.length; page++) {
            pages[page] = new long[Math.min(PAGE_ENTRY_COUNT, capacity - page * PAGE_ENTRY_COUNT) * FIELD_COUNT];
        }
    }

    int getCapacity() {
        return capacity;
    }

    /** @param previousEntry the preceding entry of the same producer, or {@link #NO_ENTRY} */
    void setEntry(int entry, Batch batch, int previousEntry) {
        long[] page = pages[entry / PAGE_ENTRY_COUNT];
        int start = entry % PAGE_ENTRY_COUNT * FIELD_COUNT;
        page[start + PRODUCER_ID] = batch.producerId();
        page[start + BASE_OFFSET] = batch.baseOffset();
        page[start + MAX_TIMESTAMP] = batch.maxTimestamp();
        page[start + SEQUENCE_AND_COUNT] = (long) batch.sequence() << 32 | batch.recordCount();
        page[start + EPOCH_AND_LINKS] = (long) batch.epoch() << 49
                | (long) batch.precedingCount() << 22
                | (previousEntry == NO_ENTRY ? 0 : entry - previousEntry);
    }

    /** Like {@link #setEntry}, with the values of {@code sourceEntry}. */
    void copyEntry(int entry, BatchEntries source, int sourceEntry, int previousEntry) {
        long[] page = pages[entry / PAGE_ENTRY_COUNT];
        int start = entry % PAGE_ENTRY_COUNT * FIELD_COUNT;
        long[] sourcePage = source.pages[sourceEntry / PAGE_ENTRY_COUNT];
        int sourceStart = sourceEntry % PAGE_ENTRY_COUNT * FIELD_COUNT;
        for (int field = 0; field < EPOCH_AND_LINKS; field++) {
            page[start + field] = sourcePage[sourceStart + field];
        }
        page[start + EPOCH_AND_LINKS] = (sourcePage[sourceStart + EPOCH_AND_LINKS] & -MAX_CAPACITY)
                | (previousEntry == NO_ENTRY ? 0 : entry - previousEntry);
    }

    Batch getBatch(int entry) {
        return new Batch(
                getProducerId(entry),
                getEpoch(entry),
                getSequence(entry),
                getRecordCount(entry),
                getPrecedingCount(entry),
                getBaseOffset(entry),
                getMaxTimestamp(entry));
    }

    long getProducerId(int entry) {
        return getField(entry, PRODUCER_ID);
    }

    long getBaseOffset(int entry) {
        return getField(entry, BASE_OFFSET);
    }

    long getMaxTimestamp(int entry) {
        return getField(entry, MAX_TIMESTAMP);
    }

    int getSequence(int entry) {
        return (int) (getField(entry, SEQUENCE_AND_COUNT) >>> 32);
    }

    int getRecordCount(int entry) {
        return (int) getField(entry, SEQUENCE_AND_COUNT);
    }

    /** Sequence numbers wrap from {@link Integer#MAX_VALUE} to 0. */
    int getNextSequence(int entry) {
        return (getSequence(entry) + getRecordCount(entry)) & Integer.MAX_VALUE;
    }

    int getEpoch(int entry) {
        return (int) (getField(entry, EPOCH_AND_LINKS) >>> 49);
    }

    int getPrecedingCount(int entry) {
        return (int) (getField(entry, EPOCH_AND_LINKS) >>> 22) & MAX_PRECEDING_COUNT;
    }

    int getPreviousEntry(int entry) {
        int distance = (int) getField(entry, EPOCH_AND_LINKS) & (MAX_CAPACITY - 1);
        return distance == 0 ? NO_ENTRY : entry - distance;
    }

    boolean isPlaceholder(int entry) {
        return getRecordCount(entry) == 0;
    }

    /** Returns how many of the first {@code entryCount} entries have a base offset below {@code offset}. */
    int countEntriesBelow(long offset, int entryCount) {
        int low = 0;
        int high = entryCount;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (getBaseOffset(middle) < offset) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private long getField(int entry, int field) {
        return pages[entry / PAGE_ENTRY_COUNT][entry % PAGE_ENTRY_COUNT * FIELD_COUNT + field];
    }
}
