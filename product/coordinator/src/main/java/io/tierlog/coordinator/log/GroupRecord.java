package io.tierlog.coordinator.log;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.AddedField;
import io.tierlog.common.format.Feature;
import io.tierlog.common.format.RequiresFeature;
import io.tierlog.coordinator.participant.FirstWrite;
import io.tierlog.coordinator.participant.Outcome;
import io.tierlog.coordinator.participant.ProducerIdentity;
import java.util.List;
import java.util.SortedMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One change of a group or a transaction, as the offsets topic stores it. Each record replaces or removes a whole value, so writing the
 * current values again is a checkpoint. The names of the classes and of their components are part of the format.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
public sealed interface GroupRecord {
    /** A change of a transactional id. */
    sealed interface TransactionRecord extends GroupRecord {}

    /** A change of the offsets of open transactions. */
    sealed interface StagingRecord extends GroupRecord {}

    /** A statement about the log itself. */
    sealed interface LogRecord extends GroupRecord {}

    /** A change of the members or the committed offsets of a group. */
    sealed interface GroupChange extends GroupRecord {
        String groupId();
    }

    record CommittedOffset(PartitionId partitionId, long offset, int leaderEpoch, String metadata) {}

    /** A protocol that a member of a classic group supports, with its opaque metadata. */
    record Protocol(String name, byte[] metadata) {}

    /** A partition of a member, and the member epoch in which the member received it. */
    record OwnedPartition(PartitionId partitionId, int assignedEpoch) {}

    /** Identifies a member and its client. Only a static member has an {@code instanceId}. */
    record MemberIdentity(String memberId, @Nullable String instanceId, String clientId, String clientHost) {}

    /** What a member of a KIP-848 group subscribes to; {@code topicNames} is sorted, and {@code regex} empty if unused. */
    record Subscription(
            List<String> topicNames, String regex, @Nullable String assignorName) {}

    record OffsetsCommitted(String groupId, long clusterTimeMs, List<CommittedOffset> offsets) implements GroupChange {
        /** Returns whether this record alone has the same effect as {@code previous} followed by it. */
        boolean replacesCommit(OffsetsCommitted previous) {
            return groupId.equals(previous.groupId)
                    && clusterTimeMs >= previous.clusterTimeMs
                    && offsets.size() == previous.offsets.size()
                    && IntStream.range(0, offsets.size())
                            .allMatch(index -> offsets.get(index)
                                    .partitionId()
                                    .equals(previous.offsets.get(index).partitionId()));
        }
    }

    /** The offsets that a link has last seen in its source. They are no commit. */
    @RequiresFeature(Feature.LINKS)
    record OffsetsImported(String groupId, List<CommittedOffset> offsets) implements GroupChange {}

    record OffsetsDeleted(String groupId, List<PartitionId> partitionIds) implements GroupChange {}

    record GroupDeleted(String groupId) implements GroupChange {}

    record MemberRemoved(String groupId, String memberId) implements GroupChange {}

    record ClassicGroupChanged(
            String groupId,
            long clusterTimeMs,
            int generationId,
            boolean rebalancing,
            String protocolType,
            String protocolName,
            String leaderId)
            implements GroupChange {}

    record ClassicMemberChanged(
            String groupId,
            MemberIdentity identity,
            int sessionTimeoutMs,
            int rebalanceTimeoutMs,
            List<Protocol> protocols,
            byte[] assignment)
            implements GroupChange {}

    /** The epochs of a KIP-848 group, and the partition counts of the topics that its members subscribe to. */
    record ConsumerGroupChanged(
            String groupId,
            long clusterTimeMs,
            int groupEpoch,
            int assignmentEpoch,
            SortedMap<UUID, Integer> partitionCounts)
            implements GroupChange {}

    /** How long coordinators have run without a heartbeat of a member of either protocol. */
    record ConsumerMemberIdle(String groupId, String memberId, long idleMs) implements GroupChange {}

    /** Version 1 has the field {@code revokingUnreported} instead of {@code unconfirmedPartitions}. */
    @JsonIgnoreProperties("revokingUnreported")
    record ConsumerMemberChanged(
            String groupId,
            MemberIdentity identity,
            @Nullable String rackId,
            int rebalanceTimeoutMs,
            Subscription subscription,
            int memberEpoch,
            int acknowledgedEpoch,
            List<OwnedPartition> assignedPartitions,
            List<OwnedPartition> revokingPartitions,
            @AddedField List<PartitionId> unconfirmedPartitions,
            List<PartitionId> targetPartitions)
            implements GroupChange {}

    /**
     * A partition of an open transaction.
     *
     * @param lostEndOffset the end of its last lost tail when it was added
     * @param remoteAck whether it had {@code remote.ack.enable} then, so that all writes of the transaction to it wait for the bucket
     * @param firstWrite null until it has reported one
     * @param switchOffCount its {@link io.tierlog.metadata.Topic#remoteAckSwitchOffCount} when it was added
     */
    record Participant(
            PartitionId partitionId,
            long lostEndOffset,
            @AddedField boolean remoteAck,
            @AddedField @Nullable FirstWrite firstWrite,
            @AddedField int switchOffCount) {}

    /** {@code identifiedParticipants} are the pending ones that have a {@link Participant#firstWrite}. */
    record TransactionDecision(
            Outcome outcome,
            List<PartitionId> pendingParticipants,
            @AddedField List<Participant> identifiedParticipants) {}

    record TransactionChanged(
            String transactionalId,
            ProducerIdentity producer,
            ProducerIdentity predecessor,
            long number,
            int timeoutMs,
            long startWallClockMs,
            long clusterTimeMs,
            long lostEndOffset,
            boolean remoteAck,
            List<Participant> participants,
            List<TransactionDecision> decisions)
            implements TransactionRecord {}

    record ParticipantsAdded(String transactionalId, List<Participant> participants, boolean remoteAck)
            implements TransactionRecord {}

    record TransactionalIdExpired(String transactionalId) implements TransactionRecord {}

    /**
     * All offsets that an open transaction has for one group.
     *
     * @param sequenceNumbers for each offset, its order among those of all open transactions; empty before version 3
     * @param number the {@link Outcome#number} of the transaction; null before version 3
     */
    record OffsetsStaged(
            String groupId,
            ProducerIdentity producer,
            long lostEndOffset,
            List<CommittedOffset> offsets,
            @AddedField List<Long> sequenceNumbers,
            @AddedField @Nullable Long number)
            implements StagingRecord {}

    record StagedOffsetsRemoved(long producerId) implements StagingRecord {}

    /** The records from {@code startOffset} to this one hold the whole state. */
    record CheckpointCompleted(long startOffset) implements LogRecord {}
}
