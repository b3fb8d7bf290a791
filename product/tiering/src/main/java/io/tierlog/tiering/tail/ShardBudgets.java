package io.tierlog.tiering.tail;

import java.util.Arrays;
import java.util.BitSet;

/** Divides the bytes of a collection among the shards. Not thread-safe. */
final class ShardBudgets {
    private static final long MIN_BYPASS_BYTES = 4 << 10;

    private final int blockBytes;
    private final BitSet shardsWithRemainder = new BitSet();
    private int nextShardIndex;

    ShardBudgets(int blockBytes) {
        this.blockBytes = blockBytes;
    }

    static long divideBypassBytes(long bypassBytes, int shardCount) {
        return bypassBytes == 0 ? 0 : Math.max(MIN_BYPASS_BYTES, bypassBytes / shardCount);
    }

    /** A shard exceeds its part by up to a block, so while the tail is paced, the shards with a backlog take turns at whole blocks. */
    long[] divideBytes(long maxBytes, boolean isPaced, int shardCount) {
        long[] shardBytes = new long[shardCount];
        if (!isPaced) {
            Arrays.fill(shardBytes, Math.ceilDiv(maxBytes, shardCount));
            return shardBytes;
        }
        long selectedCount = Math.min(Math.ceilDiv(maxBytes, blockBytes), shardsWithRemainder.cardinality());
        for (int count = 0; count < selectedCount; count++) {
            int shardIndex = shardsWithRemainder.nextSetBit(nextShardIndex);
            shardIndex = shardIndex < 0 ? shardsWithRemainder.nextSetBit(0) : shardIndex;
            shardBytes[shardIndex] = Math.ceilDiv(maxBytes, selectedCount);
            nextShardIndex = shardIndex + 1;
        }
        return shardBytes;
    }

    void recordRemainder(int shardIndex, boolean hasRemainder) {
        shardsWithRemainder.set(shardIndex, hasRemainder);
    }
}
