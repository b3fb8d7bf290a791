package io.tierlog.tiering.read;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.transaction.AbortedTransaction;
import io.tierlog.common.transaction.TransactionMarkers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Finds the aborted transactions that have records in a range by reading the batches up to their markers, for when the footers are
 * unavailable. A transaction counts as beginning at its first batch in the range. Owned by the shard's event loop.
 */
final class AbortedTransactionScan {
    private final OffsetRange range;
    private final long markerEndOffset;
    private final LongFunction<CompletableFuture<ByteBuf>> batchReader;
    private final Map<Long, Long> firstOffsetsByProducerId = new HashMap<>();
    private final List<AbortedTransaction> transactions = new ArrayList<>();
    private final CompletableFuture<List<AbortedTransaction>> result = new CompletableFuture<>();

    /** {@code batchReader} returns batches from its offset on and below {@code markerEndOffset}, in a later task of the event loop. */
    AbortedTransactionScan(
            OffsetRange range, long markerEndOffset, LongFunction<CompletableFuture<ByteBuf>> batchReader) {
        this.range = range;
        this.markerEndOffset = markerEndOffset;
        this.batchReader = batchReader;
    }

    /** Returns the transactions whose marker is below {@code markerEndOffset}, by marker offset. */
    CompletableFuture<List<AbortedTransaction>> findTransactions() {
        scanFrom(range.startOffset());
        return result;
    }

    private void scanFrom(long offset) {
        if (offset >= markerEndOffset || (offset >= range.endOffset() && firstOffsetsByProducerId.isEmpty())) {
            result.complete(transactions);
            return;
        }
        var _ = batchReader
                .apply(offset)
                .thenAccept(batches -> scanFrom(scanBatches(batches)))
                .exceptionally(failure -> {
                    result.completeExceptionally(failure);
                    return null;
                });
    }

    /** Releases {@code batches}, and returns their end offset. */
    private long scanBatches(ByteBuf batches) {
        for (int index = batches.readerIndex();
                index < batches.writerIndex();
                index += RecordBatches.getSizeBytes(batches, index)) {
            long producerId = RecordBatches.getProducerId(batches, index);
            long offset = RecordBatches.getBaseOffset(batches, index);
            if (RecordBatches.isControlBatch(batches, index)) {
                Long firstOffset = firstOffsetsByProducerId.remove(producerId);
                if (firstOffset != null && TransactionMarkers.isAbortMarker(batches, index)) {
                    transactions.add(new AbortedTransaction(producerId, firstOffset, offset));
                }
            } else if (RecordBatches.isTransactional(batches, index) && offset < range.endOffset()) {
                firstOffsetsByProducerId.putIfAbsent(producerId, offset);
            }
        }
        long endOffset = RecordBatches.findEndOffset(batches);
        batches.release();
        return endOffset;
    }
}
