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
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.protocol.Errors;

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
    private final LongSupplier timeSupplier;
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
            LongSupplier timeSupplier,
            Consumer<GroupRecord> recordWriter,
            String groupId,
            MemberIndex<ConsumerMember> members,
            SubscriptionIndex subscriptions,
            Reconciler reconciler) {
        this.config = config;
        this.budget = budget;
        this.clock = clock;
        this.imageSupplier = imageSupplier;
        this.timeSupplier = timeSupplier;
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

    /** Throws before any change of the targets if the budget cannot hold the topics that {@code member} subscribes to. */
    @SuppressWarnings("ReferenceEquality") // Most heartbeats find the same map, and need not compare its entries.
    void updateTargets(RequestOrigin origin, ConsumerMember member) {
        SortedMap<UUID, Integer> currentCounts =
                subscriptions.resolvePartitionCounts(imageSupplier.get(), origin.topicFilter());
        member.subscriptionEntry.checkResolution();
        if (currentCounts == null) {
            return;
        }
        if (currentCounts != partitionCounts) {
            long growthBytes = PARTITION_BYTES * (sumCounts(currentCounts) - sumCounts(partitionCounts));
            if (member.subscriptionEntry.topicIds.stream()
                    .anyMatch(topicId -> !Objects.equals(currentCounts.get(topicId), partitionCounts.get(topicId)))) {
                budget.checkCapacity(groupId, StateBudget.Growth.MEMBERS, growthBytes, Errors.GROUP_MAX_SIZE_REACHED);
            } else if (!budget.hasCapacity(StateBudget.Growth.MEMBERS, growthBytes)) {
                // The targets stay until the members that cause the growth have been removed.
                return;
            }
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
        changeTimeMs = timeSupplier.getAsLong();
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

    /**
     * The target of an unresponsive member has no free partition. Otherwise a partition could pass from one failed member
     * to the next, and wait for each session.
     */
    private void computeTargets() {
        assignmentEpoch = groupEpoch;
        writeGroup();
        List<ConsumerMember> responsiveMembers = new ArrayList<>();
        Set<PartitionId> withheldPartitions = new HashSet<>();
        for (ConsumerMember member : members.getAll()) {
            if (member.isUnresponsive()) {
                setTarget(
                        member,
                        member.target.stream()
                                .filter(reconciler::isHeld)
                                .collect(Collectors.toCollection(TreeSet::new)));
                withheldPartitions.addAll(member.target);
            } else {
                responsiveMembers.add(member);
            }
        }
        List<NavigableSet<PartitionId>> targets = runAssignor(responsiveMembers);
        for (int index = 0; index < targets.size(); index++) {
            targets.get(index).removeIf(withheldPartitions::contains);
            setTarget(responsiveMembers.get(index), targets.get(index));
        }
    }

    private List<NavigableSet<PartitionId>> runAssignor(List<ConsumerMember> subscribers) {
        SortedMap<UUID, Integer> subscribedCounts = new TreeMap<>(partitionCounts);
        subscribedCounts
                .keySet()
                .retainAll(subscribers.stream()
                        .map(member -> member.subscriptionEntry)
                        .distinct()
                        .flatMap(entry -> entry.topicIds.stream())
                        .collect(Collectors.toSet()));
        return subscriptions
                .selectAssignor()
                .assignPartitions(
                        subscribedCounts,
                        subscribers.stream()
                                .map(member ->
                                        new Assignor.Subscriber(member.subscriptionEntry.topicIds, member.target))
                                .toList());
    }

    private void setTarget(ConsumerMember member, NavigableSet<PartitionId> target) {
        if (!member.target.equals(target)) {
            member.target = target;
            if (member.hasDeparted()) {
                reconciler.trimToTarget(member);
            }
            recordWriter.accept(member.createRecord(groupId));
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
