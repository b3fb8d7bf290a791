package io.tierlog.coordinator.transaction;

import io.tierlog.common.PartitionId;
import io.tierlog.coordinator.log.GroupRecord;
import io.tierlog.coordinator.participant.FirstWrite;
import io.tierlog.coordinator.participant.Outcome;
import io.tierlog.coordinator.participant.ProducerIdentity;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.TransactionState;
import org.jspecify.annotations.Nullable;

/** The state of one transactional id: its producer, its open transaction and its latest decisions. It performs no I/O. */
final class TransactionalId {
    static final int PARTICIPANT_BYTES = 160;
    private static final int OVERHEAD_BYTES = 1024;

    /** A decided transaction, the participants that have not confirmed its marker, and those of them whose first write is known. */
    record Decision(
            Outcome outcome,
            Set<PartitionId> pendingParticipants,
            Map<PartitionId, GroupRecord.Participant> identifiedParticipants) {
        static Decision create(
                Outcome outcome,
                Collection<PartitionId> pendingParticipants,
                Collection<GroupRecord.Participant> participants) {
            Map<PartitionId, GroupRecord.Participant> identified = new LinkedHashMap<>();
            participants.stream()
                    .filter(participant -> participant.firstWrite() != null)
                    .forEach(participant -> identified.put(participant.partitionId(), participant));
            return new Decision(outcome, new LinkedHashSet<>(pendingParticipants), identified);
        }

        boolean beginsWith(PartitionId partitionId, @Nullable FirstWrite firstWrite) {
            GroupRecord.Participant participant = identifiedParticipants.get(partitionId);
            return participant != null && Objects.equals(participant.firstWrite(), firstWrite);
        }

        void confirmMarker(PartitionId partitionId) {
            pendingParticipants.remove(partitionId);
            identifiedParticipants.remove(partitionId);
        }

        boolean isPending() {
            return !pendingParticipants.isEmpty();
        }
    }

    final String name;
    final ProducerConnection connection = new ProducerConnection();
    ProducerIdentity producer = ProducerIdentity.NONE;

    /** The identity that may obtain {@link #producer} by repeating its request, because no other instance has replaced it. */
    ProducerIdentity predecessor = ProducerIdentity.NONE;

    /** The {@link Outcome#number} of the open or the next transaction. */
    long number;

    /** When the producer first requested the commit of a transaction that has not begun. It is not stored. */
    OptionalLong earlyCommitNanos = OptionalLong.empty();

    int timeoutMs;
    long startWallClockMs = -1;

    /** The cluster time at which the open transaction began, or else that of the last request. */
    long changeTimeMs;

    /** Whether the open transaction includes a topic with {@code remote.ack.enable}. */
    boolean remoteAck;

    /** The {@link RemoteLog#findLostEndOffset} of the coordinator's partition when the producer got its id; before version 3, -1 after a loss. */
    long lostEndOffset;

    /** Those of the open transaction. */
    final Map<PartitionId, GroupRecord.Participant> participants = new LinkedHashMap<>();

    /** The pending decisions and the last one, oldest first. */
    final List<Decision> decisions = new ArrayList<>(2);

    TransactionalId(String name) {
        this.name = name;
    }

    static TransactionalId fromRecord(GroupRecord.TransactionChanged record) {
        TransactionalId id = new TransactionalId(record.transactionalId());
        id.producer = record.producer();
        id.predecessor = record.predecessor();
        id.number = record.number();
        id.timeoutMs = record.timeoutMs();
        id.startWallClockMs = record.startWallClockMs();
        id.changeTimeMs = record.clusterTimeMs();
        id.lostEndOffset = record.lostEndOffset();
        id.addParticipants(record.participants(), record.remoteAck());
        record.decisions()
                .forEach(decision -> id.decisions.add(Decision.create(
                        decision.outcome(), decision.pendingParticipants(), decision.identifiedParticipants())));
        return id;
    }

    GroupRecord.TransactionChanged toRecord() {
        return new GroupRecord.TransactionChanged(
                name,
                producer,
                predecessor,
                number,
                timeoutMs,
                startWallClockMs,
                changeTimeMs,
                lostEndOffset,
                remoteAck,
                List.copyOf(participants.values()),
                decisions.stream()
                        .map(decision -> new GroupRecord.TransactionDecision(
                                decision.outcome(),
                                List.copyOf(decision.pendingParticipants()),
                                List.copyOf(decision.identifiedParticipants().values())))
                        .toList());
    }

    boolean isOpen() {
        return !participants.isEmpty();
    }

    boolean hasPendingDecision() {
        return decisions.stream().anyMatch(Decision::isPending);
    }

    /**
     * Returns whether a response must wait until the bucket has this state. That includes the transaction which follows a remotely
     * acknowledged one in the same epoch: if its start were lost, the two could not be distinguished.
     */
    boolean needsUpload() {
        return remoteAck
                || decisions.stream()
                        .anyMatch(decision -> decision.outcome().remoteAck()
                                && (decision.isPending()
                                        || decision.outcome().producer().equals(producer)));
    }

    /** Returns whether a lost tail of {@code participant} has no acknowledged write of the open transaction, and no earlier marker of its epoch. */
    boolean survivesLostTail(GroupRecord.Participant participant) {
        return participant.remoteAck() && number == 0;
    }

    void addParticipants(List<GroupRecord.Participant> added, boolean hasRemoteAck) {
        added.forEach(participant -> participants.put(participant.partitionId(), participant));
        remoteAck |= hasRemoteAck;
    }

    /** Ends the open transaction, which may be empty. The next one belongs to {@code nextProducer}. */
    Decision decideTransaction(boolean committed, ProducerIdentity nextProducer) {
        boolean endsEpoch = !nextProducer.equals(producer);
        Decision decision = Decision.create(
                new Outcome(producer, number, committed, endsEpoch, remoteAck),
                participants.keySet(),
                participants.values());
        decisions.removeIf(earlier -> !earlier.isPending());
        decisions.add(decision);
        participants.clear();
        earlyCommitNanos = OptionalLong.empty();
        remoteAck = false;
        number = endsEpoch ? 0 : number + 1;
        predecessor = endsEpoch ? producer : ProducerIdentity.NONE;
        producer = nextProducer;
        return decision;
    }

    /** Returns the ids under which participants may have an open transaction. */
    List<Long> listProducerIds() {
        return Stream.concat(
                        Stream.of(producer),
                        decisions.stream().map(decision -> decision.outcome().producer()))
                .map(ProducerIdentity::producerId)
                .distinct()
                .toList();
    }

    /** Returns the participants that have, or may have, an open transaction. */
    List<PartitionId> listParticipants() {
        return Stream.concat(
                        participants.keySet().stream(),
                        decisions.stream().flatMap(decision -> decision.pendingParticipants().stream()))
                .distinct()
                .toList();
    }

    TransactionState getState() {
        if (isOpen() || startWallClockMs < 0) {
            return isOpen() ? TransactionState.ONGOING : TransactionState.EMPTY;
        }
        boolean committed = decisions.getLast().outcome().committed();
        if (hasPendingDecision()) {
            return committed ? TransactionState.PREPARE_COMMIT : TransactionState.PREPARE_ABORT;
        }
        return committed ? TransactionState.COMPLETE_COMMIT : TransactionState.COMPLETE_ABORT;
    }

    /** Returns whether the id has had at most one transaction, like each id of a Flink sink. */
    boolean isSingleUse() {
        return producer.epoch() + number <= 1 && predecessor.epoch() <= 0;
    }

    long estimateIdleBytes() {
        return OVERHEAD_BYTES + 2L * name.length();
    }

    long estimateParticipantBytes() {
        long participantCount = participants.size();
        for (Decision decision : decisions) {
            participantCount += decision.pendingParticipants().size();
        }
        return participantCount * PARTICIPANT_BYTES;
    }
}
