package io.tierlog.common.transaction;

import io.tierlog.common.OffsetRange;

/** The batches of {@code producerId} from {@code firstOffset} up to its abort marker at {@code markerOffset}. */
public record AbortedTransaction(long producerId, long firstOffset, long markerOffset) {
    /** Returns whether a {@code read_committed} reader of {@code range} must know this transaction. */
    public boolean overlapsRange(OffsetRange range) {
        return markerOffset >= range.startOffset() && firstOffset < range.endOffset();
    }
}
