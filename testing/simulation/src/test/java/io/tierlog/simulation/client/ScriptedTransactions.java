package io.tierlog.simulation.client;

import io.tierlog.common.PartitionId;
import io.tierlog.coordinator.participant.TransactionalWrite;
import io.tierlog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Transactional producers and a {@code read_committed} reader, for scenarios that choose each request. */
public final class ScriptedTransactions {
    private final SimulatedCluster cluster;
    private final PartitionId offsetsPartition;
    private final TransactionHistory history = new TransactionHistory(() -> 0);

    public ScriptedTransactions(SimulatedCluster cluster, PartitionId offsetsPartition) {
        this.cluster = cluster;
        this.offsetsPartition = offsetsPartition;
    }

    /** Returns an initialized producer, which fences the earlier ones. */
    public TransactionalClient startProducer(boolean usesKip890, Duration timeout) {
        return startProducer("worker", usesKip890, timeout);
    }

    /** Returns an initialized producer, which fences the earlier ones of {@code transactionalId}. */
    public TransactionalClient startProducer(String transactionalId, boolean usesKip890, Duration timeout) {
        TransactionalClient producer = new TransactionalClient(
                cluster, history, offsetsPartition, new TransactionalWrite(transactionalId, usesKip890));
        cluster.getSimulation().await(producer.initProducer((int) timeout.toMillis()));
        return producer;
    }

    /** Returns whether {@code transaction} has a visible record. A visible record of an open or aborted transaction is an {@link AssertionError}. */
    public boolean isVisible(TransactionHistory.Transaction transaction, PartitionId partitionId) {
        return !readVisible(List.of(transaction), partitionId).isEmpty();
    }

    /** Returns the offset of a record of each of {@code transactions} that {@link #isVisible}. */
    public Map<TransactionHistory.Transaction, Long> readVisible(
            List<TransactionHistory.Transaction> transactions, PartitionId partitionId) {
        Map<TransactionHistory.Position, Long> visibleRecords = new HashMap<>();
        new CommittedConsumer(cluster, history, partitionId, visibleRecords).readToEnd(Duration.ofMinutes(1));
        Map<TransactionHistory.Transaction, Long> offsets = new LinkedHashMap<>();
        visibleRecords.forEach((position, id) -> transactions.stream()
                .filter(transaction -> transaction.id == id)
                .forEach(transaction -> offsets.put(transaction, position.offset())));
        return offsets;
    }

    /** Returns whether the group of {@code producer} has the offset that {@code transaction} has staged. */
    public boolean hasCommittedOffset(TransactionalClient producer, TransactionHistory.Transaction transaction) {
        return cluster.getSimulation().await(producer.fetchStableOffset()) == transaction.id;
    }
}
