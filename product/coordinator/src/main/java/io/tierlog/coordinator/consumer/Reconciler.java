package io.tierlog.coordinator.consumer;

import io.tierlog.common.PartitionId;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Moves the members of one group toward their targets, so that a partition never has two holders: a member first gives up
 * what it loses, then enters the assignment epoch, and gets each new partition once that is free. Owned by the shard.
 */
final class Reconciler {
    /**
     * How long a partition stays with a member whose report lacked it when its revocation started. Either the member is about
     * to start using it, from an assignment that it has not processed yet, and will report that; or it missed that assignment,
     * and will report nothing.
     */
    private static final Duration UNREPORTED_RELEASE_DELAY = Duration.ofSeconds(3);

    /** The partitions that some member has as assigned or revoking. */
    private final Set<PartitionId> heldPartitions = new HashSet<>();

    /**
     * Takes the next steps for {@code member}, and returns whether its state changed.
     *
     * @param reportedPartitions what the member says that it owns, or null if that is unchanged
     */
    boolean reconcileMember(
            ConsumerMember member, int assignmentEpoch, @Nullable Set<PartitionId> reportedPartitions, long nowNanos) {
        if (member.isReconciled(assignmentEpoch)) {
            return false;
        }
        boolean changed = false;
        if (!member.revoking.isEmpty()) {
            if (!hasReleasedPartitions(member, reportedPartitions, nowNanos)) {
                boolean firstReport = member.revokingUnreported && reportedPartitions != null;
                member.revokingUnreported &= !firstReport;
                return firstReport;
            }
            completeRevocation(member);
            changed = true;
        }
        if (startRevocation(member)) {
            member.revokingUnreported =
                    reportedPartitions != null && Collections.disjoint(reportedPartitions, member.revoking.keySet());
            member.revocationStartNanos = nowNanos;
            return true;
        }
        changed |= member.epoch != assignmentEpoch;
        member.epoch = assignmentEpoch;
        for (PartitionId partitionId : member.target) {
            if (heldPartitions.add(partitionId)) {
                member.assigned.put(partitionId, assignmentEpoch);
                changed = true;
            }
        }
        return changed;
    }

    /** Frees everything outside the target of a member that uses no partition. */
    void trimToTarget(ConsumerMember member) {
        startRevocation(member);
        completeRevocation(member);
    }

    /** Gives the assignment of a departed static member to its successor. */
    void transferPartitions(ConsumerMember departed, ConsumerMember successor) {
        successor.target = departed.target;
        successor.assigned.putAll(departed.assigned);
        departed.assigned.clear();
    }

    void releasePartitions(ConsumerMember member) {
        member.assigned.keySet().forEach(heldPartitions::remove);
        member.revoking.keySet().forEach(heldPartitions::remove);
    }

    /** Registers the partitions of a loaded member. */
    void resumeMember(ConsumerMember member, long nowNanos) {
        member.revocationStartNanos = nowNanos;
        heldPartitions.addAll(member.assigned.keySet());
        heldPartitions.addAll(member.revoking.keySet());
        if (!member.revoking.isEmpty()) {
            member.revocation.setTimeout(member.rebalanceTimeoutMs);
        }
    }

    private static boolean startRevocation(ConsumerMember member) {
        member.assigned.forEach((partitionId, assignedEpoch) -> {
            if (!member.target.contains(partitionId)) {
                member.revoking.put(partitionId, assignedEpoch);
            }
        });
        if (member.revoking.isEmpty()) {
            return false;
        }
        member.revoking.keySet().forEach(member.assigned::remove);
        member.revocation.setTimeout(member.rebalanceTimeoutMs);
        return true;
    }

    private static boolean hasReleasedPartitions(
            ConsumerMember member, @Nullable Set<PartitionId> reportedPartitions, long nowNanos) {
        return reportedPartitions == null
                ? member.revokingUnreported
                        && nowNanos - member.revocationStartNanos >= UNREPORTED_RELEASE_DELAY.toNanos()
                : Collections.disjoint(reportedPartitions, member.revoking.keySet());
    }

    private void completeRevocation(ConsumerMember member) {
        member.revoking.keySet().forEach(heldPartitions::remove);
        member.revoking.clear();
        member.revocation.cancel();
        member.revokingUnreported = false;
    }
}
