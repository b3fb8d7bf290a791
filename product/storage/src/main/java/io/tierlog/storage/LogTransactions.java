package io.tierlog.storage;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.transaction.AbortedTransaction;
import io.tierlog.common.transaction.OpenTransaction;
import io.tierlog.common.transaction.SegmentTransactions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A live view of the transactions of one {@link LocalLog}. Owned by the shard's event loop. */
public interface LogTransactions {
    /**
     * Returns the first offset of the oldest transaction that has no marker below the high watermark, or the high watermark if
     * that is lower. It may lie below the log's start offset.
     */
    long getLastStableOffset();

    /** Returns the transaction of {@code producerId} that is open at the log's end offset, or null. */
    @Nullable
    OpenTransaction findOpenTransaction(long producerId);

    /** Returns, by first offset, the transactions open at {@code offset}: a segment boundary, or at least the high watermark. */
    List<OpenTransaction> listOpenTransactions(long offset);

    /** Returns, by marker offset, the aborted transactions that overlap {@code range} and whose marker is in this log. */
    List<AbortedTransaction> listAbortedTransactions(OffsetRange range);

    /** Returns, by marker offset, the transactions that began before the segment with {@code offsets} and are committed in it. */
    List<OpenTransaction> listContinuedCommits(OffsetRange offsets);

    /** Returns the number of transactions that the log keeps in memory. Deleting segments frees the completed ones. */
    int getEntryCount();

    /** Returns whether the log's segments must be uploaded and evicted, whatever the local retention is, to free its entries. */
    boolean requiresEviction();

    /** Returns whether writes to other logs of the shard can make {@link #requiresEviction} true. */
    boolean isEvictionCandidate();

    /** Returns whether a leader must begin no further transaction, because of the entries of this log or of its shard. */
    boolean isFull();

    /** Returns what the object of the closed {@code segment} records. It is equal on every replica. */
    default SegmentTransactions describeSegment(LocalSegment segment) {
        long endOffset = segment.getEndOffset();
        OffsetRange offsets = new OffsetRange(segment.getStartOffset(), endOffset);
        return new SegmentTransactions(
                listAbortedTransactions(offsets).stream()
                        .filter(transaction -> transaction.markerOffset() < endOffset)
                        .toList(),
                listOpenTransactions(endOffset),
                listContinuedCommits(offsets));
    }

    /** Returns an offset from which on the log has no marker. */
    long getMarkerEndOffset();
}
