package io.tierlog.storage.log;

import io.tierlog.storage.SharedBlock;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The blocks of the latest writes of a shard's leaders, until the tail upload takes them. Owned by the shard's event loop. */
final class RecentBlocks {
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    private record Key(Segment segment, long startOffset) {}

    /** The state of one segment. */
    static final class Offsets {
        private long endOffset;

        /** The last offset for which {@link #takeBlock} had no block. Its caller has compressed those batches itself. */
        private long missedOffset = -1;

        /** Returns the end offset of the latest block, or 0. */
        long getEndOffset() {
            return endOffset;
        }
    }

    /** Oldest first. */
    private final LinkedHashMap<Key, SharedBlock> blocks = new LinkedHashMap<>();

    private long availableBytes;

    RecentBlocks(long maxBytes) {
        availableBytes = maxBytes;
    }

    void addBlock(Segment segment, SharedBlock block) {
        Offsets offsets = segment.getBlockOffsets();
        offsets.endOffset = block.getEndOffset();
        if (block.startOffset() <= offsets.missedOffset) {
            return;
        }
        blocks.put(new Key(segment, block.startOffset()), block);
        availableBytes -= computeSizeBytes(block);
        while (availableBytes < 0) {
            availableBytes += computeSizeBytes(blocks.pollFirstEntry().getValue());
        }
    }

    /** Removes and returns the block that starts at {@code offset}, if there is one that ends at or below {@code limitOffset}. */
    @Nullable
    SharedBlock takeBlock(Segment segment, long offset, long limitOffset) {
        Key key = new Key(segment, offset);
        SharedBlock block = blocks.get(key);
        if (block == null || block.getEndOffset() > limitOffset || segment.isTruncated()) {
            segment.getBlockOffsets().missedOffset = offset;
            return null;
        }
        blocks.remove(key);
        availableBytes += computeSizeBytes(block);
        return block;
    }

    private static int computeSizeBytes(SharedBlock block) {
        return block.getStoredBytes() + ENTRY_OVERHEAD_BYTES;
    }
}
