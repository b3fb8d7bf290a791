package io.tierlog.server.network;

/** Decides when a connection moves to the shard that owns the partitions to which it writes. */
final class ShardAffinity {
    static final int NO_SHARD = -1;

    private static final int INITIAL_REQUIRED_COUNT = 2;
    private static final int MAX_REQUIRED_COUNT = 1 << 14;

    private int shardIndex = NO_SHARD;
    private int requestCount;
    private int requiredCount = INITIAL_REQUIRED_COUNT;

    /**
     * Records a request that went only to {@code requestShardIndex}, or to several shards for {@link #NO_SHARD}, and
     * returns whether the connection should move there.
     */
    boolean recordRequest(int requestShardIndex, int currentShardIndex) {
        if (requestShardIndex != shardIndex) {
            shardIndex = requestShardIndex;
            requestCount = 0;
        }
        if (shardIndex == NO_SHARD || shardIndex == currentShardIndex || ++requestCount < requiredCount) {
            return false;
        }
        // A producer that rotates through partitions would otherwise move back and forth.
        requiredCount = Math.min(requiredCount * 8, MAX_REQUIRED_COUNT);
        requestCount = 0;
        return true;
    }
}
