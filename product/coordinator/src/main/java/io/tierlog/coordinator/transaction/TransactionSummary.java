package io.tierlog.coordinator.transaction;

import io.tierlog.common.PartitionId;
import io.tierlog.coordinator.participant.ProducerIdentity;
import java.util.List;
import org.apache.kafka.clients.admin.TransactionState;

/** What administrators see of a transactional id; {@code startTimeMs} is -1 before the producer's first transaction, and {@code durationMs} unless one is running. */
public record TransactionSummary(
        String transactionalId,
        ProducerIdentity producer,
        TransactionState state,
        int timeoutMs,
        long startTimeMs,
        long durationMs,
        List<PartitionId> partitions) {}
