package io.tierlog.coordinator.state;

import io.tierlog.common.PartitionId;
import io.tierlog.coordinator.log.GroupRecord;
import io.tierlog.coordinator.log.GroupRecord.CommittedOffset;
import io.tierlog.coordinator.log.StateLog;
import io.tierlog.coordinator.membership.StateBudget;
import io.tierlog.coordinator.participant.FirstWrite;
import io.tierlog.coordinator.participant.Loss;
import io.tierlog.coordinator.participant.Outcome;
import io.tierlog.coordinator.participant.ProducerIdentity;
import io.tierlog.coordinator.participant.TransactionParticipant;
import io.tierlog.coordinator.participant.TransactionRequest;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.RemoteLog;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/**
 * The offsets that open transactions have sent to the groups of one partition. They become committed offsets with the
 * transaction's marker, which is a record of the same log. The marker can arrive long after the commit's response, so every
 * commit or deletion cancels the offsets that were staged before it. Owned by the shard.
 */
public final class StagedOffsets implements TransactionParticipant.Log {
    private static final int RECORD_BYTES = 512;
    private static final int OFFSET_BYTES = 320;

    private final GroupTable table;
    private final StateLog log;
    private final StateBudget budget;
    private final Supplier<MetadataImage> imageSupplier;
    private final LongSupplier timeSupplier;

    /** Returns the number of a producer id's transaction during its write. */
    private final LongUnaryOperator numberLookup;

    /** By producer id and group id. */
    private final Map<Long, Map<String, GroupRecord.OffsetsStaged>> transactions = new LinkedHashMap<>();

    /** The sequence number of each staged offset, by producer id. */
    private final Map<String, Map<PartitionId, PMap<Long, Long>>> sequenceNumbersByGroup = new HashMap<>();

    private final AbandonedCommits abandonedCommits = new AbandonedCommits();
    private long nextSequenceNumber = 1;

    public StagedOffsets(
            GroupTable table,
            StateLog log,
            StateBudget budget,
            Supplier<MetadataImage> imageSupplier,
            LongSupplier timeSupplier,
            LongUnaryOperator numberLookup) {
        this.numberLookup = numberLookup;
        this.table = table;
        this.log = log;
        this.budget = budget;
        this.imageSupplier = imageSupplier;
        this.timeSupplier = timeSupplier;
    }

    /** Applies a record, during a load or before it is written. */
    public void applyRecord(GroupRecord.StagingRecord record) {
        switch (record) {
            case GroupRecord.OffsetsStaged staged -> {
                ProducerIdentity open = findOpenTransaction(staged.producer().producerId());
                long openNumber = findNumber(staged.producer().producerId());
                if (open != null
                        && (!open.equals(staged.producer())
                                || (openNumber != TransactionRequest.UNKNOWN_NUMBER
                                        && staged.number() != null
                                        && staged.number() != openNumber))) {
                    // The marker of the earlier transaction is in a gap. Its offsets must not share the outcome of this
                    // one.
                    applyRecord(new GroupRecord.StagedOffsetsRemoved(open.producerId()));
                }
                GroupRecord.OffsetsStaged replaced = transactions
                        .computeIfAbsent(staged.producer().producerId(), _ -> new LinkedHashMap<>())
                        .put(staged.groupId(), staged);
                if (replaced != null) {
                    removeFromIndex(replaced);
                }
                addToIndex(staged);
            }
            case GroupRecord.StagedOffsetsRemoved(long producerId) -> {
                listRecords(producerId).forEach(this::removeFromIndex);
                transactions.remove(producerId);
            }
        }
    }

    /** See {@link GroupCheckpointer.Source}. */
    public List<IntSupplier> listStateWriters() {
        return transactions.keySet().stream()
                .<IntSupplier>map(producerId -> () -> {
                    listRecords(producerId).forEach(log::writeRecord);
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
    public Loss findLossAfterFirstWrite(long producerId) {
        return Loss.findLossAbove(
                getRemoteLog(),
                listRecords(producerId).stream()
                        .mapToLong(GroupRecord.OffsetsStaged::lostEndOffset)
                        .min()
                        .orElseThrow());
    }

    @Override
    public @Nullable FirstWrite findFirstWrite(long producerId) {
        return null;
    }

    @Override
    public long findNumber(long producerId) {
        return listRecords(producerId).stream()
                .map(GroupRecord.OffsetsStaged::number)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(TransactionRequest.UNKNOWN_NUMBER);
    }

    @Override
    public RemoteLog getRemoteLog() {
        return log.getRemoteLog();
    }

    @Override
    public CompletableFuture<Void> confirmLeadership() {
        return log.confirmLeadership();
    }

    @Override
    public CompletableFuture<Void> awaitUpload() {
        return log.awaitCommit(true);
    }

    @Override
    public boolean requiresUpload(Outcome outcome) {
        return outcome.remoteAck() && imageSupplier.get().hasRemoteAckTopic();
    }

    @Override
    public CompletableFuture<?> appendMarker(Outcome outcome) {
        long producerId = outcome.producer().producerId();
        abandonedCommits.recordOutcome(outcome);
        if (outcome.committed()) {
            listRecords(producerId).forEach(this::commitOffsets);
        }
        writeRecord(new GroupRecord.StagedOffsetsRemoved(producerId));
        return requiresUpload(outcome) ? awaitUpload() : CompletableFuture.completedFuture(null);
    }

    boolean hasStagedOffset(String groupId, PartitionId partitionId) {
        return listStagedPartitions(groupId).contains(partitionId);
    }

    Set<PartitionId> listStagedPartitions(String groupId) {
        return sequenceNumbersByGroup.getOrDefault(groupId, Map.of()).keySet();
    }

    /** Removes the offsets of {@code partitionIds} from every open transaction. */
    void cancelOffsets(String groupId, Stream<PartitionId> partitionIds) {
        cancelOffsetsBelow(groupId, partitionIds, _ -> nextSequenceNumber);
    }

    /** Adds {@code offsets} to those that the open transaction of {@code producer} has for the group. */
    void stageOffsets(String groupId, ProducerIdentity producer, List<CommittedOffset> offsets) {
        abandonedCommits.admitCommit(producer);
        budget.checkCapacity(
                groupId,
                StateBudget.Growth.OPEN_TRANSACTION,
                estimateBytes(groupId, offsets),
                Errors.INVALID_COMMIT_OFFSET_SIZE);
        GroupRecord.OffsetsStaged earlier =
                transactions.getOrDefault(producer.producerId(), Map.of()).get(groupId);
        Map<PartitionId, CommittedOffset> merged = new LinkedHashMap<>();
        Stream.concat(earlier == null ? Stream.empty() : earlier.offsets().stream(), offsets.stream())
                .forEach(offset -> merged.put(offset.partitionId(), offset));
        Set<PartitionId> changedPartitions =
                offsets.stream().map(CommittedOffset::partitionId).collect(Collectors.toSet());
        writeRecord(new GroupRecord.OffsetsStaged(
                groupId,
                producer,
                earlier == null ? getRemoteLog().findLostEndOffset() : earlier.lostEndOffset(),
                List.copyOf(merged.values()),
                merged.keySet().stream()
                        .map(partitionId -> changedPartitions.contains(partitionId)
                                ? nextSequenceNumber
                                : getSequenceNumber(groupId, partitionId, producer.producerId()))
                        .toList(),
                numberLookup.applyAsLong(producer.producerId())));
    }

    /** A record without offsets stays, because its transaction is still open. */
    private void cancelOffsetsBelow(
            String groupId, Stream<PartitionId> partitionIds, ToLongFunction<PartitionId> getEndSequenceNumber) {
        if (!sequenceNumbersByGroup.containsKey(groupId)) {
            return;
        }
        Map<Long, Set<PartitionId>> canceledByProducerId = new TreeMap<>();
        partitionIds.forEach(partitionId -> getSequenceNumbers(groupId, partitionId)
                .forEach((producerId, sequenceNumber) -> {
                    if (sequenceNumber < getEndSequenceNumber.applyAsLong(partitionId)) {
                        canceledByProducerId
                                .computeIfAbsent(producerId, _ -> new HashSet<>())
                                .add(partitionId);
                    }
                }));
        canceledByProducerId.forEach((producerId, canceled) -> {
            GroupRecord.OffsetsStaged staged = Objects.requireNonNull(
                    transactions.getOrDefault(producerId, Map.of()).get(groupId));
            List<CommittedOffset> remaining = staged.offsets().stream()
                    .filter(offset -> !canceled.contains(offset.partitionId()))
                    .toList();
            writeRecord(new GroupRecord.OffsetsStaged(
                    groupId,
                    staged.producer(),
                    staged.lostEndOffset(),
                    remaining,
                    remaining.stream()
                            .map(offset -> getSequenceNumber(groupId, offset.partitionId(), producerId))
                            .toList(),
                    staged.number()));
        });
    }

    private PMap<Long, Long> getSequenceNumbers(String groupId, PartitionId partitionId) {
        return sequenceNumbersByGroup
                .getOrDefault(groupId, Map.of())
                .getOrDefault(partitionId, TreePMap.<Long, Long>empty());
    }

    private long getSequenceNumber(String groupId, PartitionId partitionId, long producerId) {
        return Objects.requireNonNull(getSequenceNumbers(groupId, partitionId).get(producerId));
    }

    private void commitOffsets(GroupRecord.OffsetsStaged staged) {
        if (staged.offsets().isEmpty()) {
            // An empty commit would create a deleted group again.
            return;
        }
        cancelOffsetsBelow(
                staged.groupId(),
                staged.offsets().stream().map(CommittedOffset::partitionId),
                partitionId -> getSequenceNumber(
                        staged.groupId(), partitionId, staged.producer().producerId()));
        MetadataImage image = imageSupplier.get();
        var commit = new GroupRecord.OffsetsCommitted(
                staged.groupId(),
                timeSupplier.getAsLong(),
                staged.offsets().stream()
                        .filter(offset -> image.getPartition(offset.partitionId()) != null
                                || image.mayRegainTopic(offset.partitionId().topicId()))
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

    private void addToIndex(GroupRecord.OffsetsStaged staged) {
        budget.addOpenTransactionBytes(estimateBytes(staged.groupId(), staged.offsets()));
        Iterator<Long> sequenceNumbers = staged.sequenceNumbers().iterator();
        for (CommittedOffset offset : staged.offsets()) {
            long sequenceNumber = sequenceNumbers.hasNext() ? sequenceNumbers.next() : 0;
            nextSequenceNumber = Math.max(nextSequenceNumber, sequenceNumber + 1);
            setSequenceNumbers(
                    staged.groupId(),
                    offset.partitionId(),
                    getSequenceNumbers(staged.groupId(), offset.partitionId())
                            .plus(staged.producer().producerId(), sequenceNumber));
        }
    }

    private void removeFromIndex(GroupRecord.OffsetsStaged staged) {
        budget.addOpenTransactionBytes(-estimateBytes(staged.groupId(), staged.offsets()));
        for (CommittedOffset offset : staged.offsets()) {
            setSequenceNumbers(
                    staged.groupId(),
                    offset.partitionId(),
                    getSequenceNumbers(staged.groupId(), offset.partitionId())
                            .minus(staged.producer().producerId()));
        }
    }

    private void setSequenceNumbers(String groupId, PartitionId partitionId, PMap<Long, Long> sequenceNumbers) {
        var partitions = sequenceNumbersByGroup.computeIfAbsent(groupId, _ -> new HashMap<>());
        partitions.compute(partitionId, (_, _) -> sequenceNumbers.isEmpty() ? null : sequenceNumbers);
        if (partitions.isEmpty()) {
            sequenceNumbersByGroup.remove(groupId);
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
