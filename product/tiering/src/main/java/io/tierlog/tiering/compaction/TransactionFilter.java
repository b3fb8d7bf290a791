package io.tierlog.tiering.compaction;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.transaction.AbortedTransaction;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Marks the markers and the aborted records of one segment as removed, and passes the other batches on. Segments are
 * rewritten in offset order, so a marker never disappears before the records that it aborts.
 */
final class TransactionFilter implements SourceReader.BatchVisitor {
    private final SourceSegment source;
    private final SourceReader.BatchVisitor committedVisitor;
    private final Map<Long, ArrayDeque<AbortedTransaction>> abortedByProducerId = new HashMap<>();

    /** {@code abortedTransactions} are those that overlap the segment, by marker offset. */
    TransactionFilter(
            SourceSegment source,
            List<AbortedTransaction> abortedTransactions,
            SourceReader.BatchVisitor committedVisitor) {
        this.source = source;
        this.committedVisitor = committedVisitor;
        for (AbortedTransaction transaction : abortedTransactions) {
            abortedByProducerId
                    .computeIfAbsent(transaction.producerId(), _ -> new ArrayDeque<>(1))
                    .add(transaction);
        }
    }

    @Override
    public void visitBatch(ByteBuf batches, int index, int firstRecordIndex) throws IOException {
        if (RecordBatches.isControlBatch(batches, index)
                || (RecordBatches.isTransactional(batches, index) && isAborted(batches, index))) {
            source.removedRecords.set(
                    firstRecordIndex, firstRecordIndex + RecordBatches.getRecordCount(batches, index));
        } else {
            committedVisitor.visitBatch(batches, index, firstRecordIndex);
        }
    }

    private boolean isAborted(ByteBuf batches, int index) {
        long offset = RecordBatches.getBaseOffset(batches, index);
        ArrayDeque<AbortedTransaction> transactions =
                abortedByProducerId.get(RecordBatches.getProducerId(batches, index));
        if (transactions == null) {
            return false;
        }
        while (!transactions.isEmpty() && transactions.getFirst().markerOffset() < offset) {
            transactions.removeFirst();
        }
        return !transactions.isEmpty() && transactions.getFirst().firstOffset() <= offset;
    }
}
