package io.tierlog.simulatedio;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** The contents of one file. Both arrays hold only zeros above their size. */
final class FileInode implements Inode {
    static final int SECTOR_BYTES = 512;
    private static final byte[] EMPTY = new byte[0];

    /** False once the file has been deleted; it then no longer counts against the capacity. */
    boolean isLinked = true;

    private final BitSet dirtySectors = new BitSet(0);
    private byte[] content = EMPTY;
    private byte[] durableContent = EMPTY;
    private int size;
    private int durableSize;

    int getSize() {
        return size;
    }

    int read(ByteBuffer destination, long position) {
        int length = Math.clamp(size - position, 0, destination.remaining());
        if (length > 0) {
            destination.put(content, (int) position, length);
        }
        return length;
    }

    void write(ByteBuffer source, int position, int length) {
        if (length == 0) {
            return;
        }
        int end = Math.addExact(position, length);
        content = ensureCapacity(content, end);
        source.get(content, position, length);
        size = Math.max(size, end);
        markDirty(position, end);
    }

    void truncate(int newSize) {
        if (newSize < size) {
            Arrays.fill(content, newSize, size, (byte) 0);
            markDirty(newSize, size);
            size = newSize;
        }
    }

    void sync() {
        resizeDurableContent(size);
        for (int start = dirtySectors.nextSetBit(0); start >= 0; ) {
            int end = dirtySectors.nextClearBit(start);
            persistSectors(start, end);
            start = dirtySectors.nextSetBit(end);
        }
        dirtySectors.clear();
    }

    /** Makes one sector-aligned range durable, and no other write. */
    void syncRange(int position, int length) {
        resizeDurableContent(Math.max(durableSize, position + length));
        persistSectors(position / SECTOR_BYTES, (position + length) / SECTOR_BYTES);
        dirtySectors.clear(position / SECTOR_BYTES, (position + length) / SECTOR_BYTES);
    }

    /** Persists the unsynced changes that survive in {@code mode}, and discards the others. */
    void discardPageCache(PowerLossMode mode, RandomGenerator random) {
        if (dirtySectors.isEmpty() && size == durableSize) {
            return;
        }
        PowerLossMode resolvedMode = mode.resolveMode(random);
        if (resolvedMode.drawSurvival(random)) {
            resizeDurableContent(size);
        } else if (resolvedMode == PowerLossMode.TEAR && size > durableSize) {
            resizeDurableContent(
                    Math.max(durableSize, random.nextInt(durableSize, size) / SECTOR_BYTES * SECTOR_BYTES));
        }
        for (int sector = dirtySectors.nextSetBit(0); sector >= 0; sector = dirtySectors.nextSetBit(sector + 1)) {
            if (resolvedMode.drawSurvival(random)) {
                persistSectors(sector, sector + 1);
            }
        }
        dirtySectors.clear();
        content = Arrays.copyOf(durableContent, durableSize);
        size = durableSize;
    }

    /** Inverts one byte in the page cache and on the medium. */
    void corruptByte(int position) {
        content[Objects.checkIndex(position, size)] ^= (byte) 0xff;
        if (position < durableSize) {
            durableContent[position] ^= (byte) 0xff;
        }
    }

    @Override
    public FileInode createCopy() {
        FileInode copy = new FileInode();
        copy.write(ByteBuffer.wrap(content), 0, size);
        copy.sync();
        return copy;
    }

    private void markDirty(int start, int end) {
        dirtySectors.set(start / SECTOR_BYTES, Math.ceilDiv(end, SECTOR_BYTES));
    }

    private void persistSectors(int startSector, int endSector) {
        int start = startSector * SECTOR_BYTES;
        int end = Math.min(endSector * SECTOR_BYTES, Math.min(size, durableSize));
        if (end > start) {
            System.arraycopy(content, start, durableContent, start, end - start);
        }
    }

    private void resizeDurableContent(int newSize) {
        if (newSize < durableSize) {
            Arrays.fill(durableContent, newSize, durableSize, (byte) 0);
        }
        durableContent = ensureCapacity(durableContent, newSize);
        durableSize = newSize;
    }

    private static byte[] ensureCapacity(byte[] array, int capacity) {
        return capacity <= array.length ? array : Arrays.copyOf(array, Math.max(capacity, array.length * 2));
    }
}
