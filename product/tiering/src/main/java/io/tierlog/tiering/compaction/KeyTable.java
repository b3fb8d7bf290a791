package io.tierlog.tiering.compaction;

import java.util.Arrays;

/**
 * A hash table of fixed size from key digests to record indexes, with linear probing. A slot has 16 bytes: 96 bits of the
 * digest and the index. The other 32 bits select the slot. Several threads may read it while none writes.
 */
final class KeyTable {
    static final int NO_RECORD = -1;

    private static final int SLOT_BYTES = 16;

    /** An array fills 4 MiB of heap regions: the collector never copies it, and its allocation delays no safepoint. */
    private static final int MAX_SLOTS_PER_ARRAY = (4 << 20) / SLOT_BYTES - 2;

    private static final double MAX_LOAD = 0.8;
    private static final long LOW_MASK = 0xFFFF_FFFFL;

    private final long[][] arrays;
    private final int[] keyCounts;
    private final int slotsPerArray;
    private boolean full;
    private boolean empty = true;

    /** Creates a table for {@code maxKeyCount} keys, or for as many as fit into {@code maxBytes}, but at least one. */
    KeyTable(long maxKeyCount, long maxBytes) {
        long slotCount = Math.max(2, Math.min(maxBytes / SLOT_BYTES, 2 * maxKeyCount + 2));
        slotsPerArray = (int) Math.min(slotCount, MAX_SLOTS_PER_ARRAY);
        arrays = new long[(int) (slotCount / slotsPerArray)][];
        Arrays.setAll(arrays, _ -> new long[2 * slotsPerArray]);
        keyCounts = new int[arrays.length];
    }

    boolean isFull() {
        return full;
    }

    boolean isEmpty() {
        return empty;
    }

    /** Maps the key to {@code recordIndex}, and returns its previous index or {@link #NO_RECORD}. The table is not full. */
    int putKey(long highBits, long lowBits, int recordIndex) {
        int arrayIndex = selectIndex(highBits, arrays.length);
        long[] array = arrays[arrayIndex];
        int index = findSlot(array, highBits, lowBits);
        int previousIndex = (int) array[index + 1] - 1;
        array[index] = highBits;
        array[index + 1] = (lowBits & ~LOW_MASK) | (recordIndex + 1L);
        if (previousIndex == NO_RECORD) {
            empty = false;
            full = ++keyCounts[arrayIndex] >= (int) (MAX_LOAD * slotsPerArray);
        }
        return previousIndex;
    }

    boolean containsKey(long highBits, long lowBits) {
        long[] array = arrays[selectIndex(highBits, arrays.length)];
        return array[findSlot(array, highBits, lowBits) + 1] != 0;
    }

    void removeAllKeys() {
        for (long[] array : arrays) {
            Arrays.fill(array, 0);
        }
        Arrays.fill(keyCounts, 0);
        full = false;
        empty = true;
    }

    /** Returns the array index of the key's slot, or of the free slot that it would get. */
    private int findSlot(long[] array, long highBits, long lowBits) {
        int index = 2 * selectIndex(lowBits, slotsPerArray);
        while (array[index + 1] != 0 && (array[index] != highBits || ((array[index + 1] ^ lowBits) & ~LOW_MASK) != 0)) {
            index = index + 2 == array.length ? 0 : index + 2;
        }
        return index;
    }

    private static int selectIndex(long bits, int count) {
        return (int) (((bits & LOW_MASK) * count) >>> Integer.SIZE);
    }
}
