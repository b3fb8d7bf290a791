package io.tierlog.server.fetch;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.transaction.AbortedTransaction;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The aborted transactions of one partition of a fetch response, by producer id and marker offset. */
final class AbortedTransactionIndex {
    private final TreeSet<AbortedTransaction> transactions =
            new TreeSet<>(Comparator.comparingLong(AbortedTransaction::producerId)
                    .thenComparingLong(AbortedTransaction::markerOffset));

    AbortedTransactionIndex(List<AbortedTransaction> abortedTransactions) {
        transactions.addAll(abortedTransactions);
    }

    /** Returns the transaction that has a record or its marker in the batch at {@code index}, or null. */
    @Nullable
    AbortedTransaction findTransaction(ByteBuf batches, int index) {
        long producerId = RecordBatches.getProducerId(batches, index);
        AbortedTransaction next = transactions.ceiling(
                new AbortedTransaction(producerId, 0, RecordBatches.getBaseOffset(batches, index)));
        return next != null
                        && next.producerId() == producerId
                        && next.firstOffset() < RecordBatches.getEndOffset(batches, index)
                        && RecordBatches.getRecordCount(batches, index) > 0
                ? next
                : null;
    }
}
