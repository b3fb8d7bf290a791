package io.tierlog.coordinator.state;

import io.tierlog.common.PartitionId;
import io.tierlog.coordinator.log.GroupRecord;
import io.tierlog.coordinator.log.GroupRecord.CommittedOffset;
import io.tierlog.coordinator.log.StateLog;
import io.tierlog.coordinator.membership.StateBudget;
import io.tierlog.coordinator.participant.Outcome;
import io.tierlog.coordinator.participant.ProducerIdentity;
import io.tierlog.coordinator.participant.TransactionParticipant;
import io.tierlog.metadata.MetadataImage;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The offsets that open transactions have sent to the groups of one partition. They become committed offsets with the
 * transaction's marker, which is a record of the same log. Owned by the shard.
 */
public final class StagedOffsets implements TransactionParticipant.Log {
    private static final int RECORD_BYTES = 512;
    private static final int OFFSET_BYTES = 256;

    private record GroupPartition(String groupId, PartitionId partitionId) {}

    private final GroupTable table;
    private final StateLog log;
    private final StateBudget budget;
    private final Supplier<MetadataImage> imageSupplier;

    /** By producer id and group id. */
    private final Map<Long, Map<String, GroupRecord.OffsetsStaged>> transactions = new LinkedHashMap<>();

    private final Map<GroupPartition, Integer> transactionCounts = new HashMap<>();

    public StagedOffsets(GroupTable table, StateLog log, StateBudget budget, Supplier<MetadataImage> imageSupplier) {
        this.table = table;
        this.log = log;
        this.budget = budget;
        this.imageSupplier = imageSupplier;
    }

    /** Applies a record, during a load or before it is written. */
    public void applyRecord(GroupRecord.StagingRecord record) {
        switch (record) {
            case GroupRecord.OffsetsStaged staged -> {
                ProducerIdentity open = findOpenTransaction(staged.producer().producerId());
                if (open != null && !open.equals(staged.producer())) {
                    // The marker of the earlier epoch is in a gap. Its offsets must not share the outcome of this one.
                    applyRecord(new GroupRecord.StagedOffsetsRemoved(open.producerId()));
                }
                GroupRecord.OffsetsStaged replaced = transactions
                        .computeIfAbsent(staged.producer().producerId(), _ -> new LinkedHashMap<>())
                        .put(staged.groupId(), staged);
                countOffsets(staged, 1);
                if (replaced != null) {
                    countOffsets(replaced, -1);
                }
            }
            case GroupRecord.StagedOffsetsRemoved(long producerId) -> {
                listRecords(producerId).forEach(staged -> countOffsets(staged, -1));
                transactions.remove(producerId);
            }
        }
    }

    /** See {@link GroupCheckpointer.Source}. */
    public List<IntSupplier> listStateWriters() {
        return transactions.keySet().stream()
                .<IntSupplier>map(producerId -> () -> {
                    // The checkpoint removes the gap from the lost ranges, so the record must carry the loss.
                    listRecords(producerId)
                            .forEach(staged -> log.writeRecord(
                                    precedesLostTail(producerId)
                                            ? new GroupRecord.OffsetsStaged(
                                                    staged.groupId(), staged.producer(), -1, staged.offsets())
                                            : staged));
                    return listRecords(producerId).stream()
                            .mapToInt(staged -> staged.offsets().size())
                            .sum();
                })
                .toList();
    }

    @Override
    public @Nullable ProducerIdentity findOpenTransaction(long producerId) {
        return listRecords(producerId).stream()
                .map(GroupRecord.OffsetsStaged::producer)
                .findFirst()
                .orElse(null);
    }

    @Override
    public List<ProducerIdentity> listOpenTransactions() {
        return transactions.values().stream()
                .map(groups -> groups.values().iterator().next().producer())
                .toList();
    }

    @Override
    public boolean isFirstWriteCommitted(long producerId) {
        return true;
    }

    @Override
    public boolean precedesLostTail(long producerId) {
        return listRecords(producerId).stream().anyMatch(staged -> staged.lostEndOffset() < log.findLostEndOffset());
    }

    @Override
    public CompletableFuture<?> appendMarker(Outcome outcome) {
        long producerId = outcome.producer().producerId();
        if (outcome.committed()) {
            listRecords(producerId).forEach(this::commitOffsets);
        }
        writeRecord(new GroupRecord.StagedOffsetsRemoved(producerId));
        return outcome.remoteAck() ? log.awaitCommit(true) : CompletableFuture.completedFuture(null);
    }

    boolean hasStagedOffset(String groupId, PartitionId partitionId) {
        return !transactionCounts.isEmpty() && transactionCounts.containsKey(new GroupPartition(groupId, partitionId));
    }

    /** Adds {@code offsets} to those that the open transaction of {@code producer} has for the group. */
    void stageOffsets(String groupId, ProducerIdentity producer, List<CommittedOffset> offsets) {
        budget.checkCapacity(
                groupId,
                StateBudget.Growth.FURTHER_OFFSETS,
                estimateBytes(groupId, offsets),
                Errors.INVALID_COMMIT_OFFSET_SIZE);
        GroupRecord.OffsetsStaged earlier =
                transactions.getOrDefault(producer.producerId(), Map.of()).get(groupId);
        Map<PartitionId, CommittedOffset> merged = new LinkedHashMap<>();
        Stream.concat(earlier == null ? Stream.empty() : earlier.offsets().stream(), offsets.stream())
                .forEach(offset -> merged.put(offset.partitionId(), offset));
        writeRecord(new GroupRecord.OffsetsStaged(
                groupId, producer, log.findLostEndOffset(), List.copyOf(merged.values())));
    }

    private void commitOffsets(GroupRecord.OffsetsStaged staged) {
        MetadataImage image = imageSupplier.get();
        var commit = new GroupRecord.OffsetsCommitted(
                staged.groupId(),
                image.clusterTimeMs(),
                staged.offsets().stream()
                        .filter(offset -> image.getPartition(offset.partitionId()) != null)
                        .toList());
        table.applyCommit(commit);
        log.writeRecord(commit);
    }

    private void writeRecord(GroupRecord.StagingRecord record) {
        applyRecord(record);
        log.writeRecord(record);
    }

    private Collection<GroupRecord.OffsetsStaged> listRecords(long producerId) {
        return transactions.getOrDefault(producerId, Map.of()).values();
    }

    private void countOffsets(GroupRecord.OffsetsStaged staged, int sign) {
        budget.addOffsetBytes(sign * estimateBytes(staged.groupId(), staged.offsets()));
        for (CommittedOffset offset : staged.offsets()) {
            GroupPartition key = new GroupPartition(staged.groupId(), offset.partitionId());
            transactionCounts.merge(key, sign, Integer::sum);
            transactionCounts.remove(key, 0);
        }
    }

    private static long estimateBytes(String groupId, List<CommittedOffset> offsets) {
        return RECORD_BYTES
                + 2L * groupId.length()
                + offsets.stream()
                        .mapToLong(
                                offset -> OFFSET_BYTES + 2L * offset.metadata().length())
                        .sum();
    }
}
