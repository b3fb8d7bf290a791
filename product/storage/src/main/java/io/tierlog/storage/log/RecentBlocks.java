package io.tierlog.storage.log;

import io.tierlog.storage.SharedBlock;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The blocks of the latest large writes of a shard's leaders, until the tail upload takes them. Owned by the shard's event loop. */
final class RecentBlocks {
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    private record Key(Segment segment, long startOffset) {}

    /** Oldest first. */
    private final LinkedHashMap<Key, SharedBlock> blocks = new LinkedHashMap<>();

    private long availableBytes;

    RecentBlocks(long maxBytes) {
        availableBytes = maxBytes;
    }

    void addBlock(Segment segment, SharedBlock block) {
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
