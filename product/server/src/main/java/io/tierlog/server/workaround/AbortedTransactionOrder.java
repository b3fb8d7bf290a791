package io.tierlog.server.workaround;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.transaction.AbortedTransaction;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** KafkaJS considers only the next listed aborted transaction at each record, so the order of the list decides what it filters. */
public final class AbortedTransactionOrder {
    private AbortedTransactionOrder() {}

    /** Returns the {@code transactions} that have a record or their marker in {@code batches}, in the order of the first of those. */
    public static Collection<AbortedTransaction> sortByFirstBatch(
            List<AbortedTransaction> transactions, ByteBuf batches) {
        if (transactions.isEmpty()) {
            return transactions;
        }
        TreeSet<AbortedTransaction> candidates = new TreeSet<>(Comparator.comparingLong(AbortedTransaction::producerId)
                .thenComparingLong(AbortedTransaction::markerOffset));
        candidates.addAll(transactions);
        Set<AbortedTransaction> sorted = new LinkedHashSet<>();
        for (int index = batches.readerIndex();
                index < batches.writerIndex();
                index += RecordBatches.getSizeBytes(batches, index)) {
            long producerId = RecordBatches.getProducerId(batches, index);
            AbortedTransaction next = candidates.ceiling(
                    new AbortedTransaction(producerId, 0, RecordBatches.getBaseOffset(batches, index)));
            if (next != null
                    && next.producerId() == producerId
                    && next.firstOffset() < RecordBatches.getEndOffset(batches, index)
                    && RecordBatches.getRecordCount(batches, index) > 0) {
                sorted.add(next);
            }
        }
        return sorted;
    }
}
