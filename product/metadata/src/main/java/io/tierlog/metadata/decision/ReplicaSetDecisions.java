package io.tierlog.metadata.decision;

import static io.tierlog.metadata.decision.BrokerIds.concatenateLists;
import static io.tierlog.metadata.decision.BrokerIds.removeIds;
import static io.tierlog.metadata.decision.BrokerIds.retainIds;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.metadata.rpc.ControllerRequest.AlterPartition;
import io.tierlog.metadata.rpc.ControllerRequest.ChangeIsrMember;
import io.tierlog.metadata.rpc.ControllerRequest.IsrMember;
import io.tierlog.metadata.rpc.ControllerRequest.PartitionVersion;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The leader's ISR proposals, and reassignments, which those proposals complete. */
final class ReplicaSetDecisions {
    private final PendingEntry entry;
    private final Elections elections;

    ReplicaSetDecisions(PendingEntry entry, Elections elections) {
        this.entry = entry;
        this.elections = elections;
    }

    void alterPartition(AlterPartition request) {
        Partition partition = entry.requireWritableLeader(request.partitionId(), request.leaderEpoch());
        PartitionState state = partition.state();
        if (request.partitionEpoch() != state.partitionEpoch()) {
            throw new RequestException(
                    Errors.INVALID_UPDATE_VERSION,
                    "partitionEpoch=%d is not the current partitionEpoch=%d of partition %s"
                            .formatted(request.partitionEpoch(), state.partitionEpoch(), request.partitionId()));
        }
        PartitionChange change = new PartitionChange(request.partitionId(), partition);
        try {
            validateMinIsrSize(request, state);
            change.setIsr(validateIsr(request, state), request.minIsrSize());
            change.setFullyUploaded(
                    request.fullyUploadedOffset() == partition.remoteLog().endOffset());
            completeReassignmentIfReady(change);
        } finally {
            // A refused proposal consumes the partition epoch too, so that a delayed duplicate can never apply.
            elections.completeChangeWithNewEpoch(change);
        }
    }

    void changeIsrMember(ChangeIsrMember request) {
        int brokerId = request.member().brokerId();
        boolean isAdmissible = !request.joins()
                || entry.isActiveInEpoch(brokerId, request.member().brokerEpoch());
        Set<PartitionId> changedIds = new LinkedHashSet<>();
        for (PartitionVersion version : request.partitions()) {
            Partition partition = entry.getImage().getPartition(version.partitionId());
            if (partition == null || partition.state().partitionEpoch() != version.partitionEpoch()) {
                continue;
            }
            if (isAdmissible && partition.state().allowsMemberChange(brokerId, request.joins())) {
                changedIds.add(version.partitionId());
            } else {
                elections.completeChangeWithNewEpoch(new PartitionChange(version.partitionId(), partition));
            }
        }
        if (!changedIds.isEmpty()) {
            entry.addRecord(new MetadataRecord.IsrMemberChanged(brokerId, request.joins(), List.copyOf(changedIds)));
        }
    }

    /** A reassignment by the controller itself, which leaves {@link PartitionState#pinned} unchanged. */
    void reassignPartition(PartitionId partitionId, List<Integer> targetReplicas) {
        reassignPartition(
                partitionId,
                targetReplicas,
                entry.requirePartition(partitionId).state().pinned());
    }

    void reassignPartition(PartitionId partitionId, @Nullable List<Integer> targetReplicas, boolean pinned) {
        PartitionChange change = new PartitionChange(partitionId, entry.requirePartition(partitionId));
        change.setPinned(pinned);
        if (targetReplicas == null) {
            cancelReassignment(change);
        } else {
            startReassignment(change, targetReplicas);
        }
        elections.completeChange(change);
    }

    private List<Integer> validateIsr(AlterPartition request, PartitionState state) {
        List<Integer> isr = request.isr().stream().map(IsrMember::brokerId).toList();
        if (!isr.contains(state.leaderId()) || retainIds(state.replicas(), isr).size() != isr.size()) {
            throw new RequestException(
                    Errors.INVALID_REQUEST,
                    "isr=%s of partition %s must be distinct members of replicas=%s and include leaderId=%d"
                            .formatted(isr, request.partitionId(), state.replicas(), state.leaderId()));
        }
        for (IsrMember member : request.isr()) {
            if (!state.isr().contains(member.brokerId())
                    && !entry.isActiveInEpoch(member.brokerId(), member.brokerEpoch())) {
                throw new RequestException(
                        Errors.INELIGIBLE_REPLICA,
                        "Broker %d is not active in brokerEpoch=%d and cannot join the ISR of partition %s"
                                .formatted(member.brokerId(), member.brokerEpoch(), request.partitionId()));
            }
        }
        return isr;
    }

    /** Accepts the minimum in force, or the topic's setting limited to the replicas, with or without the adding ones. */
    private void validateMinIsrSize(AlterPartition request, PartitionState state) {
        TopicConfig config = entry.requireTopic(request.partitionId().topicId()).config();
        int effectiveSize = state.getEffectiveMinIsrSize(config);
        int proposedSize = request.minIsrSize();
        if (proposedSize != state.minIsrSize()
                && (proposedSize < effectiveSize
                        || proposedSize
                                > Math.min(config.minIsrSize(), state.replicas().size()))) {
            throw new RequestException(
                    Errors.INVALID_REQUEST,
                    "minIsrSize=%d of partition %s is neither the current %d nor the configured %d"
                            .formatted(proposedSize, request.partitionId(), state.minIsrSize(), effectiveSize));
        }
    }

    /**
     * Starts a reassignment, or changes its target. A replica that an earlier target added and this one omits is both
     * adding and removing: it may hold committed records, and leaves on completion and on cancellation.
     */
    private void startReassignment(PartitionChange change, List<Integer> targetReplicas) {
        PartitionState state = change.getState();
        entry.validateReplicas(targetReplicas, state.replicas());
        List<Integer> removingReplicas = removeIds(state.replicas(), targetReplicas);
        List<Integer> replicas = concatenateLists(targetReplicas, removingReplicas);
        change.setReplicas(replicas, removeIds(replicas, state.getOriginalReplicas()), removingReplicas);
        completeReassignmentIfReady(change);
    }

    private void completeReassignmentIfReady(PartitionChange change) {
        PartitionState state = change.getState();
        List<Integer> targetReplicas = state.getTargetReplicas();
        if (state.isReassigning()
                && state.isr().containsAll(retainIds(state.addingReplicas(), targetReplicas))
                && hasMinimumIsr(state, targetReplicas)) {
            change.setReplicas(targetReplicas, List.of(), List.of());
            if (state.hasWritableLeader()
                    && !targetReplicas.contains(state.leaderId())
                    && elections.canTakeOver(state, targetReplicas.getFirst())) {
                // Any other successor would return the leadership to this one, in another epoch.
                change.electLeader(targetReplicas.getFirst());
            }
        }
    }

    private static void cancelReassignment(PartitionChange change) {
        PartitionState state = change.getState();
        if (!state.isReassigning()) {
            throw new RequestException(
                    Errors.NO_REASSIGNMENT_IN_PROGRESS,
                    "Partition %s is not being reassigned".formatted(change.getPartitionId()));
        }
        List<Integer> originalReplicas = state.getOriginalReplicas();
        List<Integer> neededReplicas =
                retainIds(state.addingReplicas(), concatenateLists(state.isr(), state.eligibleReplicas()));
        if (!neededReplicas.isEmpty() && !hasMinimumIsr(state, originalReplicas)) {
            throw new RequestException(
                    Errors.INVALID_REPLICA_ASSIGNMENT,
                    "Cannot cancel the reassignment of partition %s: brokers %s hold its committed records, and too few of the original replicas %s are in isr=%s"
                            .formatted(change.getPartitionId(), neededReplicas, originalReplicas, state.isr()));
        }
        change.setReplicas(originalReplicas, List.of(), List.of());
    }

    /** Returns whether the ISR would have its minimum size, which is at most the replica count, with only {@code replicas}. */
    private static boolean hasMinimumIsr(PartitionState state, List<Integer> replicas) {
        return retainIds(state.isr(), replicas).size() >= Math.min(state.minIsrSize(), replicas.size());
    }
}
