package io.tierlog.tiering.tail;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.LogPosition;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.objectformat.TailBlock;

/** Receives the consecutive batches of a replay, on the event loop that started it. */
public interface ReplayTarget {
    /** Returns the offset of the next batch, and the lowest epoch that it may have. */
    LogPosition getEndPosition();

    /** Returns whether a batch of {@code sizeBytes} can be appended now. */
    default boolean hasCapacity(int sizeBytes) {
        return true;
    }

    /** Appends {@code batch}, which is a part of {@code block}. */
    void appendBatch(TailBlock.Batches block, ByteBuf batch) throws CorruptDataException;
}
