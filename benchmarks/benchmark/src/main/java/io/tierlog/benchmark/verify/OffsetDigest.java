package io.tierlog.benchmark.verify;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What one party (the producers, or one consumer set) saw in one partition: for each block of offsets, the record count
 * and an order-independent sum of hashes of (offset, key, checksum). Thread-safe.
 */
final class OffsetDigest {
    static final int BLOCK_OFFSET_COUNT = 4096;

    record Block(long recordCount, long hashSum) {
        static final Block EMPTY = new Block(0, 0);
    }

    private final NavigableMap<Long, Block> blocks = new TreeMap<>();
    private long currentBlockIndex = -1;
    private long currentRecordCount;
    private long currentHashSum;
    private long endOffset;

    synchronized void addRecord(long offset, long identity) {
        long blockIndex = Math.floorDiv(offset, BLOCK_OFFSET_COUNT);
        if (blockIndex != currentBlockIndex) {
            flushCurrentBlock();
            currentBlockIndex = blockIndex;
        }
        currentHashSum += HashCommon.murmurHash3(HashCommon.murmurHash3(identity) + offset);
        currentRecordCount++;
        endOffset = Math.max(endOffset, offset + 1);
    }

    /** Returns the highest offset plus one, or 0 before the first record. */
    synchronized long getEndOffset() {
        return endOffset;
    }

    synchronized long countRecords(long blockIndex) {
        flushCurrentBlock();
        return blocks.getOrDefault(blockIndex, Block.EMPTY).recordCount();
    }

    synchronized NavigableMap<Long, Block> copyBlocks() {
        flushCurrentBlock();
        return new TreeMap<>(blocks);
    }

    private void flushCurrentBlock() {
        if (currentRecordCount > 0) {
            Block block = blocks.getOrDefault(currentBlockIndex, Block.EMPTY);
            blocks.put(
                    currentBlockIndex,
                    new Block(block.recordCount() + currentRecordCount, block.hashSum() + currentHashSum));
            currentRecordCount = 0;
            currentHashSum = 0;
        }
    }
}
