package io.tierlog.coordinator.consumer;

import io.tierlog.common.PartitionId;
import io.tierlog.common.io.Clock;
import io.tierlog.coordinator.assignor.Assignor;
import io.tierlog.coordinator.log.GroupRecord;
import io.tierlog.coordinator.membership.GroupConfig;
import io.tierlog.coordinator.membership.MemberIndex;
import io.tierlog.coordinator.membership.RequestOrigin;
import io.tierlog.coordinator.membership.StateBudget;
import io.tierlog.metadata.MetadataImage;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The epochs and the target assignment of one {@link ConsumerGroup}. A change of the members, their subscriptions or the
 * subscribed topics raises the group epoch; a later heartbeat computes the targets for it. Owned by the shard.
 */
final class TargetAssignment {
    private static final int PARTITION_BYTES = 192;

    private final GroupConfig config;
    private final StateBudget budget;
    private final Clock clock;
    private final Supplier<MetadataImage> imageSupplier;
    private final Consumer<GroupRecord> recordWriter;
    private final String groupId;
    private final MemberIndex<ConsumerMember> members;
    private final SubscriptionIndex subscriptions;
    private final Reconciler reconciler;
    private SortedMap<UUID, Integer> partitionCounts = new TreeMap<>();
    private int groupEpoch;
    private int assignmentEpoch;
    private long nextAssignmentNanos;
    private long changeTimeMs;

    TargetAssignment(
            GroupConfig config,
            StateBudget budget,
            Clock clock,
            Supplier<MetadataImage> imageSupplier,
            Consumer<GroupRecord> recordWriter,
            String groupId,
            MemberIndex<ConsumerMember> members,
            SubscriptionIndex subscriptions,
            Reconciler reconciler) {
        this.config = config;
        this.budget = budget;
        this.clock = clock;
        this.imageSupplier = imageSupplier;
        this.recordWriter = recordWriter;
        this.groupId = groupId;
        this.members = members;
        this.subscriptions = subscriptions;
        this.reconciler = reconciler;
        this.nextAssignmentNanos = clock.getMonotonicNanos();
    }

    int getGroupEpoch() {
        return groupEpoch;
    }

    int getAssignmentEpoch() {
        return assignmentEpoch;
    }

    long getChangeTimeMs() {
        return changeTimeMs;
    }

    @SuppressWarnings("ReferenceEquality") // Most heartbeats find the same map, and need not compare its entries.
    void updateTargets(RequestOrigin origin) {
        SortedMap<UUID, Integer> currentCounts =
                subscriptions.resolvePartitionCounts(imageSupplier.get(), origin.topicFilter());
        if (currentCounts == null) {
            return;
        }
        if (currentCounts != partitionCounts) {
            boolean topicsChanged = !currentCounts.equals(partitionCounts);
            setPartitionCounts(currentCounts);
            if (topicsChanged) {
                raiseGroupEpoch();
            }
        }
        // When many members join at once, one run of the assignor serves all that arrived within the interval.
        if (groupEpoch > assignmentEpoch
                && (members.getCount() == 1 || clock.getMonotonicNanos() - nextAssignmentNanos >= 0)) {
            computeTargets();
            nextAssignmentNanos =
                    clock.getMonotonicNanos() + config.assignmentInterval().toNanos();
        }
    }

    /** Returns the topics of the latest targets. */
    Set<UUID> getTopicIds() {
        return partitionCounts.keySet();
    }

    void raiseGroupEpoch() {
        groupEpoch++;
        changeTimeMs = imageSupplier.get().clusterTimeMs();
        writeGroup();
    }

    void writeGroup() {
        recordWriter.accept(new GroupRecord.ConsumerGroupChanged(
                groupId, changeTimeMs, groupEpoch, assignmentEpoch, partitionCounts));
    }

    void replayGroup(GroupRecord.ConsumerGroupChanged record) {
        changeTimeMs = record.clusterTimeMs();
        groupEpoch = record.groupEpoch();
        assignmentEpoch = record.assignmentEpoch();
        setPartitionCounts(record.partitionCounts());
    }

    void clearPartitionCounts() {
        setPartitionCounts(new TreeMap<>());
    }

    private void computeTargets() {
        List<ConsumerMember> orderedMembers = List.copyOf(members.getAll());
        List<NavigableSet<PartitionId>> targets = subscriptions
                .selectAssignor()
                .assignPartitions(
                        partitionCounts,
                        orderedMembers.stream()
                                .map(member ->
                                        new Assignor.Subscriber(member.subscriptionEntry.topicIds, member.target))
                                .toList());
        assignmentEpoch = groupEpoch;
        writeGroup();
        for (int index = 0; index < targets.size(); index++) {
            ConsumerMember member = orderedMembers.get(index);
            if (!member.target.equals(targets.get(index))) {
                member.target = targets.get(index);
                if (member.hasDeparted()) {
                    reconciler.trimToTarget(member);
                }
                recordWriter.accept(member.createRecord(groupId));
            }
        }
    }

    private void setPartitionCounts(SortedMap<UUID, Integer> counts) {
        budget.addMemberBytes(PARTITION_BYTES * (sumCounts(counts) - sumCounts(partitionCounts)));
        partitionCounts = counts;
    }

    private static long sumCounts(Map<UUID, Integer> counts) {
        return counts.values().stream().mapToLong(Integer::longValue).sum();
    }
}
