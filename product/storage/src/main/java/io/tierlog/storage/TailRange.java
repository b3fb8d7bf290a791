package io.tierlog.storage;

import io.netty.buffer.ByteBuf;

/** Consecutive batches in the tail cache. Valid until the next call to any log of the shard. */
public interface TailRange {
    int getSizeBytes();

    /** Returns the exclusive end offset of the last batch. */
    long getEndOffset();

    /** Returns whether the first batch has no records, as that of a skip. */
    boolean startsWithEmptyBatch();

    /** Appends the batches to {@code destination}. */
    void copyTo(ByteBuf destination);
}
