package io.tierlog.storage.segment;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.Decoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Maps the batch positions of a segment, which count uncompressed bytes, to the blocks in its file. Blocks are only appended.
 * A later block replaces the batch positions that it shares with earlier ones, as an overwrite of a plain file would, so a truncation
 * and a replay destroy nothing. Thread-safe.
 */
public final class BlockIndex {
    /**
     * The batch positions {@code [startPosition, endPosition)}, which lie in the blocks at {@code filePosition}.
     *
     * @param isChunk whether these are exactly the batches of one compressed block that is large enough for an object
     */
    record Extent(long startPosition, long endPosition, long filePosition, int fileBytes, boolean isChunk) {
        private Extent withRange(long start, long end) {
            return new Extent(start, end, filePosition, fileBytes, false);
        }
    }

    private static final int EXTENT_BYTES = 25;

    /** Disjoint, in the order of their batch positions. Only damage leaves a gap. */
    private final List<Extent> extents = new ArrayList<>();

    private long fileBytes;
    private int lastBlockId;

    /** Replaces the contents with what {@link #writeTo} wrote. */
    public synchronized BlockIndex readFrom(ByteBuf input) throws CorruptDataException {
        fileBytes = input.readLong();
        lastBlockId = input.readInt();
        extents.clear();
        for (int count = Decoder.readCount(input, "extentCount", EXTENT_BYTES); count > 0; count--) {
            long startPosition = input.readLong();
            extents.add(new Extent(
                    startPosition,
                    startPosition + input.readInt(),
                    input.readLong(),
                    input.readInt(),
                    input.readBoolean()));
        }
        return this;
    }

    public synchronized void writeTo(ByteBuf output) {
        output.writeLong(fileBytes).writeInt(lastBlockId).writeInt(extents.size());
        for (Extent extent : extents) {
            output.writeLong(extent.startPosition()).writeInt((int) (extent.endPosition() - extent.startPosition()));
            output.writeLong(extent.filePosition()).writeInt(extent.fileBytes()).writeBoolean(extent.isChunk());
        }
    }

    /** Returns the end of the last block in the file. */
    public synchronized long getFileBytes() {
        return fileBytes;
    }

    synchronized int getLastBlockId() {
        return lastBlockId;
    }

    /** Fills this empty index from {@code source}, which no other thread uses. */
    synchronized void copyFrom(BlockIndex source) {
        extents.addAll(source.extents);
        fileBytes = source.fileBytes;
        lastBlockId = source.lastBlockId;
    }

    /** Adds the next block of the file. Small blocks share an extent of at most {@code maxMergedBytes}, which bounds the index. */
    synchronized void addBlock(int blockId, Extent extent, int maxMergedBytes) {
        skipBlock(blockId, extent.fileBytes());
        Extent last = extents.isEmpty() ? null : extents.getLast();
        if (last != null && last.endPosition() > extent.startPosition()) {
            replaceRange(extent);
        } else if (last != null
                && !last.isChunk()
                && !extent.isChunk()
                && last.endPosition() == extent.startPosition()
                && last.filePosition() + last.fileBytes() == extent.filePosition()
                && extent.endPosition() - last.startPosition() <= maxMergedBytes) {
            extents.set(
                    extents.size() - 1,
                    new Extent(
                            last.startPosition(),
                            extent.endPosition(),
                            last.filePosition(),
                            last.fileBytes() + extent.fileBytes(),
                            false));
        } else {
            extents.add(extent);
        }
    }

    /** Passes over the next block of the file, whose batches are unusable. */
    synchronized void skipBlock(int blockId, int blockBytes) {
        lastBlockId = blockId;
        fileBytes += blockBytes;
    }

    /** Returns the first extent that ends above {@code position}, or null. */
    synchronized @Nullable Extent findExtent(long position) {
        int index = findExtentIndex(position);
        return index < extents.size() ? extents.get(index) : null;
    }

    /** Returns the start of the first chunk within {@code [position, limitPosition)}, or {@code limitPosition}. */
    synchronized long findChunkPosition(long position, long limitPosition) {
        for (Extent extent : extents.subList(findExtentIndex(position), extents.size())) {
            if (extent.isChunk() && extent.startPosition() >= position && extent.endPosition() <= limitPosition) {
                return extent.startPosition();
            }
        }
        return limitPosition;
    }

    private int findExtentIndex(long position) {
        int low = 0;
        int high = extents.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (extents.get(middle).endPosition() <= position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private void replaceRange(Extent extent) {
        int index = findExtentIndex(extent.startPosition());
        while (index < extents.size() && extents.get(index).startPosition() < extent.endPosition()) {
            Extent replaced = extents.remove(index);
            if (replaced.startPosition() < extent.startPosition()) {
                extents.add(index++, replaced.withRange(replaced.startPosition(), extent.startPosition()));
            }
            if (replaced.endPosition() > extent.endPosition()) {
                extents.add(index, replaced.withRange(extent.endPosition(), replaced.endPosition()));
            }
        }
        extents.add(index, extent);
    }
}
