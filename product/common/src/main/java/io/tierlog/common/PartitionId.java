package io.tierlog.common;

import java.util.UUID;

/** Identifies one partition. A re-created topic has a new {@code topicId}. */
public record PartitionId(UUID topicId, int index) implements Comparable<PartitionId> {
    /** Returns the index of the shard that owns this partition on a broker with {@code shardCount} shards. */
    public int getShardIndex(int shardCount) {
        // The multiplications decorrelate the shard from round-robin replica placement.
        long hash = (topicId.getLeastSignificantBits() + index) * 0x9E3779B97F4A7C15L;
        return (int) (((hash >>> 32) * shardCount) >>> 32);
    }

    @Override
    public int compareTo(PartitionId other) {
        int order = topicId.compareTo(other.topicId);
        return order != 0 ? order : Integer.compare(index, other.index);
    }

    @Override
    public String toString() {
        return topicId + "-" + index;
    }
}
