package io.tierlog.coordinator.transaction;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.Clock;
import io.tierlog.coordinator.log.GroupRecord;
import io.tierlog.coordinator.log.StateLog;
import io.tierlog.coordinator.membership.StateBudget;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The transactional ids of one partition of the offsets topic, with their records and their memory. Owned by the shard. */
public final class TransactionTable {
    /** An id, and the values with which it was last indexed. */
    private record Entry(TransactionalId id, List<Long> producerIds, long participantBytes) {}

    /** A new id stays at least until this many further ones of its partition follow, or a quarter of all. */
    private static final int MIN_SINGLE_USE_COUNT = 256;

    private static final long MIN_IDLE_MS = Duration.ofHours(1).toMillis();

    private final StateLog log;
    private final Clock clock;
    private final StateBudget budget;

    /** In the order of their last change. */
    private final Map<String, Entry> entries = new LinkedHashMap<>();

    private final Set<TransactionalId> singleUseIds = new LinkedHashSet<>();
    private final Map<Long, TransactionalId> idsByProducerId = new HashMap<>();

    public TransactionTable(StateLog log, StateBudget budget, Clock clock) {
        this.clock = clock;
        this.log = log;
        this.budget = budget;
    }

    /** Applies a record during a load. The log may start with changes to an id whose complete state follows later. */
    public void replayRecord(GroupRecord.TransactionRecord record) {
        switch (record) {
            case GroupRecord.TransactionChanged change -> indexId(TransactionalId.fromRecord(change));
            case GroupRecord.ParticipantsAdded addition -> {
                TransactionalId id = findId(addition.transactionalId());
                if (id != null) {
                    id.addParticipants(addition.participants(), addition.remoteAck());
                    indexId(id);
                }
            }
            case GroupRecord.TransactionalIdExpired expiration -> removeId(expiration.transactionalId());
        }
    }

    /** See {@link GroupCheckpointer.Source}. */
    public List<IntSupplier> listStateWriters() {
        return entries.keySet().stream()
                .<IntSupplier>map(name -> () -> {
                    TransactionalId id = findId(name);
                    if (id == null) {
                        return 0;
                    }
                    log.writeRecord(id.toRecord());
                    return id.listParticipants().size();
                })
                .toList();
    }

    public TransactionSummary describeId(String name) {
        TransactionalId id = findId(name);
        if (id == null) {
            throw new RequestException(
                    Errors.TRANSACTIONAL_ID_NOT_FOUND, "transactionalId=%s does not exist".formatted(name));
        }
        return summarizeId(id, id.listParticipants());
    }

    /** Returns every id, without its partitions. */
    public List<TransactionSummary> listSummaries() {
        return listIds().stream().map(id -> summarizeId(id, List.of())).toList();
    }

    List<TransactionalId> listIds() {
        return entries.values().stream().map(Entry::id).toList();
    }

    @Nullable
    TransactionalId findId(String name) {
        Entry entry = entries.get(name);
        return entry == null ? null : entry.id();
    }

    @Nullable
    TransactionalId findOwner(long producerId) {
        return idsByProducerId.get(producerId);
    }

    void checkParticipantCapacity(String name, int participantCount) {
        budget.checkCapacity(
                name,
                StateBudget.Growth.OPEN_TRANSACTION,
                (long) participantCount * TransactionalId.PARTICIPANT_BYTES,
                Errors.CONCURRENT_TRANSACTIONS);
    }

    /** Makes room for {@code newId} by expiring idle ids early, or throws. It frees up to twice its size, so that an excess shrinks. */
    void reserveCapacity(TransactionalId newId, long clusterTimeMs, Predicate<TransactionalId> isIdle) {
        long sizeBytes = newId.estimateIdleBytes();
        long freedBytes = 0;
        while (freedBytes < 2 * sizeBytes
                && !budget.hasCapacity(StateBudget.Growth.ADDITIONAL_TRANSACTIONAL_ID, sizeBytes)) {
            Optional<TransactionalId> oldest = singleUseIds.size() > Math.max(MIN_SINGLE_USE_COUNT, entries.size() / 4)
                    ? singleUseIds.stream().filter(isIdle).findFirst()
                    : Optional.empty();
            if (oldest.isEmpty() && !budget.hasCapacity(StateBudget.Growth.TRANSACTIONAL_ID, sizeBytes)) {
                oldest = entries.values().stream()
                        .map(Entry::id)
                        .filter(isIdle)
                        .findFirst()
                        .filter(id -> clusterTimeMs - id.changeTimeMs >= MIN_IDLE_MS);
            }
            if (oldest.isEmpty()) {
                break;
            }
            freedBytes += oldest.get().estimateIdleBytes();
            expireId(oldest.get());
        }
        budget.checkCapacity(
                newId.name, StateBudget.Growth.TRANSACTIONAL_ID, sizeBytes - freedBytes, Errors.POLICY_VIOLATION);
    }

    /** Adds {@code id} if it is new, and writes its complete state. */
    void writeId(TransactionalId id) {
        indexId(id);
        log.writeRecord(id.toRecord());
    }

    /** Adds participants. Only the first ones of a transaction write the complete state. */
    void addParticipants(TransactionalId id, List<GroupRecord.Participant> added, boolean remoteAck) {
        boolean wasOpen = id.isOpen();
        id.addParticipants(added, remoteAck);
        indexId(id);
        log.writeRecord(wasOpen ? new GroupRecord.ParticipantsAdded(id.name, added, remoteAck) : id.toRecord());
    }

    void expireId(TransactionalId id) {
        removeId(id.name);
        log.writeRecord(new GroupRecord.TransactionalIdExpired(id.name));
    }

    private TransactionSummary summarizeId(TransactionalId id, List<PartitionId> partitions) {
        return new TransactionSummary(
                id.name,
                id.producer,
                id.getState(),
                id.timeoutMs,
                id.startWallClockMs,
                id.startWallClockMs >= 0 && (id.isOpen() || id.hasPendingDecision())
                        ? clock.getWallClockMillis() - id.startWallClockMs
                        : -1,
                partitions);
    }

    private void indexId(TransactionalId id) {
        removeId(id.name);
        Entry entry = new Entry(id, id.listProducerIds(), id.estimateParticipantBytes());
        entries.put(id.name, entry);
        entry.producerIds().forEach(producerId -> idsByProducerId.put(producerId, id));
        if (id.isSingleUse()) {
            singleUseIds.add(id);
        }
        budget.addTransactionalIdBytes(id.estimateIdleBytes());
        budget.addOpenTransactionBytes(entry.participantBytes());
    }

    private void removeId(String name) {
        Entry entry = entries.remove(name);
        if (entry != null) {
            entry.producerIds().forEach(idsByProducerId::remove);
            singleUseIds.remove(entry.id());
            budget.addTransactionalIdBytes(-entry.id().estimateIdleBytes());
            budget.addOpenTransactionBytes(-entry.participantBytes());
        }
    }
}
