package io.tierlog.storage.producer;

import io.tierlog.common.transaction.OpenTransaction;
import java.util.List;

/** What a log that starts at an offset must know of the batches before it. */
public record ProducerState(ProducerTable table, List<OpenTransaction> openTransactions) {
    public ProducerState(ProducerTable table) {
        this(table, List.of());
    }
}
