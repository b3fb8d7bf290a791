package io.tierlog.server.fetch;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.transaction.AbortedTransaction;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** KafkaJS considers only the next listed aborted transaction at each record, so the order of the list decides what it filters. */
final class AbortedTransactionOrder {
    private AbortedTransactionOrder() {}

    /** Returns the {@code transactions} that have a record or their marker in {@code batches}, in the order of the first of those. */
    static Collection<AbortedTransaction> sortByFirstBatch(List<AbortedTransaction> transactions, ByteBuf batches) {
        if (transactions.isEmpty()) {
            return transactions;
        }
        AbortedTransactionIndex candidates = new AbortedTransactionIndex(transactions);
        Set<AbortedTransaction> sorted = new LinkedHashSet<>();
        for (int index = batches.readerIndex();
                index < batches.writerIndex();
                index += RecordBatches.getSizeBytes(batches, index)) {
            AbortedTransaction transaction = candidates.findTransaction(batches, index);
            if (transaction != null) {
                sorted.add(transaction);
            }
        }
        return sorted;
    }
}
