package io.tierlog.broker.fetch;

/** A partition of a read session that waits for the batches at its position. Used on the partition's shard. */
interface OffsetReader {
    /** Queues the partition for the session's next round. */
    void markChanged();

    /** Returns false once the position has changed or the partition has left its session. */
    boolean isReadingAt(long offset);
}
