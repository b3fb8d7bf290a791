package io.tierlog.coordinator.consumer;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.MetadataImage;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Moves the members of one group toward their targets, so that a partition never has two holders: a member first releases
 * what it loses, then enters the assignment epoch, and gets each new partition once that is free. Owned by the shard.
 *
 * <p>A report without a partition proves its release only if an earlier report had it; otherwise the member may be about to
 * use it, from an assignment that it has not processed yet. A revocation therefore starts after the member has confirmed the
 * partition. The rebalance timeout limits each of the two waits.
 */
final class Reconciler {
    /** The partitions that some member has as assigned or revoking. */
    private final Set<PartitionId> heldPartitions = new HashSet<>();

    /**
     * Takes the next steps for {@code member}, and returns whether its state changed.
     *
     * @param reportedPartitions the {@code topicPartitions} of the heartbeat, or null if that is unchanged
     */
    boolean reconcileMember(
            ConsumerMember member,
            int assignmentEpoch,
            @Nullable Set<PartitionId> reportedPartitions,
            MetadataImage image) {
        boolean changed = reportedPartitions != null && member.unconfirmed.removeIf(reportedPartitions::contains);
        if (member.isReconciled(assignmentEpoch)) {
            return changed;
        }
        if (!member.revoking.isEmpty()) {
            if (reportedPartitions == null || !Collections.disjoint(reportedPartitions, member.revoking.keySet())) {
                return changed;
            }
            completeRevocation(member);
            changed = true;
        }
        boolean awaitsConfirmation = false;
        for (PartitionId partitionId : listLostPartitions(member)) {
            boolean confirmed = !member.unconfirmed.contains(partitionId);
            if (!confirmed && image.getVisibleTopic(partitionId.topicId()) == null) {
                freePartition(member, partitionId);
                changed = true;
            } else if (confirmed || !member.subscriptionEntry.topicIds.contains(partitionId.topicId())) {
                // A client cannot resolve the id of a topic outside its subscription, so it would never confirm.
                member.unconfirmed.remove(partitionId);
                member.revoking.put(partitionId, member.assigned.remove(partitionId));
            } else {
                awaitsConfirmation = true;
            }
        }
        if (!member.revoking.isEmpty() || awaitsConfirmation) {
            if (!member.revoking.isEmpty() || !member.revocation.isActive()) {
                member.revocation.setTimeout(member.rebalanceTimeoutMs);
            }
            return changed || !member.revoking.isEmpty();
        }
        member.revocation.cancel();
        changed |= member.epoch != assignmentEpoch;
        member.epoch = assignmentEpoch;
        for (PartitionId partitionId : member.target) {
            if (heldPartitions.add(partitionId)) {
                member.assigned.put(partitionId, assignmentEpoch);
                member.unconfirmed.add(partitionId);
                changed = true;
            }
        }
        return changed;
    }

    /** Frees everything outside the target of a member that uses no partition. */
    void trimToTarget(ConsumerMember member) {
        listLostPartitions(member).forEach(partitionId -> freePartition(member, partitionId));
        completeRevocation(member);
        member.unconfirmed.addAll(member.assigned.keySet());
    }

    /** Gives the assignment of a departed static member to its successor. */
    void transferPartitions(ConsumerMember departed, ConsumerMember successor) {
        successor.target = departed.target;
        successor.assigned.putAll(departed.assigned);
        departed.assigned.clear();
    }

    boolean isHeld(PartitionId partitionId) {
        return heldPartitions.contains(partitionId);
    }

    void releasePartitions(ConsumerMember member) {
        member.assigned.keySet().forEach(heldPartitions::remove);
        member.revoking.keySet().forEach(heldPartitions::remove);
    }

    /** Registers the partitions of a loaded member. */
    void resumeMember(ConsumerMember member) {
        heldPartitions.addAll(member.assigned.keySet());
        heldPartitions.addAll(member.revoking.keySet());
        if (!member.revoking.isEmpty()) {
            member.revocation.setTimeout(member.rebalanceTimeoutMs);
        }
    }

    private static List<PartitionId> listLostPartitions(ConsumerMember member) {
        return member.assigned.keySet().stream()
                .filter(partitionId -> !member.target.contains(partitionId))
                .toList();
    }

    private void freePartition(ConsumerMember member, PartitionId partitionId) {
        member.assigned.remove(partitionId);
        member.unconfirmed.remove(partitionId);
        heldPartitions.remove(partitionId);
    }

    private void completeRevocation(ConsumerMember member) {
        member.revoking.keySet().forEach(heldPartitions::remove);
        member.revoking.clear();
        member.revocation.cancel();
    }
}
