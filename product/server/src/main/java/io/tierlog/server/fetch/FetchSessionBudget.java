package io.tierlog.server.fetch;

import java.util.concurrent.atomic.AtomicLong;

/** Counts the partitions in the fetch sessions and running fetches of a broker, which each take heap. Thread-safe. */
public final class FetchSessionBudget {
    /** A partition's entries in its session and on its shard. */
    private static final int PARTITION_BYTES = 256;

    /** Above the limit for sessions, so that a fetch without a session can run however many sessions exist. */
    private static final int SESSIONLESS_PARTITION_COUNT = 32_768;

    private final long maxSessionPartitionCount;
    private final AtomicLong partitionCount = new AtomicLong();

    public FetchSessionBudget(long heapBytes) {
        this.maxSessionPartitionCount = heapBytes / PARTITION_BYTES;
    }

    void addPartitions(int deltaCount) {
        partitionCount.addAndGet(deltaCount);
    }

    /** Returns whether a fetch, whose partitions are counted, may wait and keep its session. */
    boolean allowsSessions() {
        return partitionCount.get() <= maxSessionPartitionCount;
    }

    /** Returns whether running fetches must end before another one starts. */
    boolean isExhausted() {
        return partitionCount.get() > maxSessionPartitionCount + SESSIONLESS_PARTITION_COUNT;
    }
}
