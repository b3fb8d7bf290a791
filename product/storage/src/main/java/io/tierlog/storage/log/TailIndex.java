package io.tierlog.storage.log;

/**
 * The WAL positions and base offsets of one log's recent batches. The ring overwrites old batches without updating this index, so
 * their entries are dropped only when the array is full or by {@link #compactEntries}. The newest entries may be
 * unflushed: not yet submitted for a write to their segment file.
 */
final class TailIndex {
    private static final long[] NO_ENTRIES = {};
    private static final int MINIMUM_CAPACITY = 8;

    /** Entry {@code n} is the position at {@code 2n} and the base offset at {@code 2n + 1}. */
    private long[] entries = NO_ENTRIES;

    private int entryCount;
    private int unflushedCount;
    private long unsealedBytes;

    /** @param cachedPosition the lowest position that the ring holds */
    void addBatch(long position, long baseOffset, long cachedPosition) {
        if (2 * entryCount == entries.length) {
            dropEntries(cachedPosition, MINIMUM_CAPACITY);
        }
        entries[2 * entryCount] = position;
        entries[2 * entryCount + 1] = baseOffset;
        entryCount++;
        unflushedCount++;
    }

    long getPosition(int entry) {
        return entries[2 * entry];
    }

    long getBaseOffset(int entry) {
        return entries[2 * entry + 1];
    }

    /** Returns the last entry with a base offset at or below {@code offset}, or -1. It searches from the end. */
    int findEntry(long offset) {
        int high = entryCount;
        int low = high - 1;
        for (int step = 2; low >= 0 && getBaseOffset(low) > offset; step *= 2) {
            high = low;
            low = Math.max(-1, low - step);
        }
        while (low + 1 < high) {
            int middle = (low + high) >>> 1;
            if (getBaseOffset(middle) <= offset) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns the bytes of the unflushed batches that the next WAL write will cover. */
    long getUnsealedBytes() {
        return unsealedBytes;
    }

    void addUnsealedBytes(int sizeBytes) {
        unsealedBytes += sizeBytes;
    }

    void markSealed() {
        unsealedBytes = 0;
    }

    boolean hasUnflushedBatches() {
        return unflushedCount > 0;
    }

    long getFirstUnflushedPosition() {
        return getPosition(entryCount - unflushedCount);
    }

    /** Returns the positions of the unflushed batches. */
    long[] getUnflushedPositions() {
        return copyUnflushedPositions(unflushedCount);
    }

    /** Returns the positions of the unflushed batches that start below {@code endOffset}, which count as flushed from now on. */
    long[] takeUnflushedPositions(long endOffset) {
        int firstEntry = entryCount - unflushedCount;
        long[] positions = copyUnflushedPositions(Math.max(0, findEntry(endOffset - 1) + 1 - firstEntry));
        unflushedCount -= positions.length;
        return positions;
    }

    /** Called after a flush that has left {@code unflushedBytes}. */
    void limitUnsealedBytes(long unflushedBytes) {
        unsealedBytes = Math.min(unsealedBytes, unflushedBytes);
    }

    void removeAllEntries() {
        entryCount = 0;
        unflushedCount = 0;
        unsealedBytes = 0;
    }

    /** Removes the entries from {@code offset} on. No batch is unflushed. */
    void truncateAt(long offset) {
        entryCount = findEntry(offset - 1) + 1;
    }

    /** Frees the memory of a log whose batches have all left the ring. */
    void compactEntries(long cachedPosition) {
        if (entryCount == 0 || getPosition(entryCount - 1) < cachedPosition) {
            entries = NO_ENTRIES;
            entryCount = 0;
        }
    }

    private long[] copyUnflushedPositions(int count) {
        long[] positions = new long[count];
        for (int index = 0; index < count; index++) {
            positions[index] = getPosition(entryCount - unflushedCount + index);
        }
        return positions;
    }

    private void dropEntries(long cachedPosition, int minimumCapacity) {
        int firstEntry = 0;
        while (firstEntry < entryCount && getPosition(firstEntry) < cachedPosition) {
            firstEntry++;
        }
        entryCount -= firstEntry;
        int capacity = entries.length / 2;
        boolean hasSuitableCapacity = entryCount < capacity / 4 * 3 && capacity <= 8 * entryCount + minimumCapacity;
        long[] retained = hasSuitableCapacity ? entries : new long[2 * Math.max(minimumCapacity, 2 * entryCount)];
        System.arraycopy(entries, 2 * firstEntry, retained, 0, 2 * entryCount);
        entries = retained;
    }
}
