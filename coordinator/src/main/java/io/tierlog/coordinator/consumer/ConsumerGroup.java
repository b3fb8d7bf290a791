package io.tierlog.coordinator.consumer;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.coordinator.assignor.Assignor;
import io.tierlog.coordinator.log.GroupRecord;
import io.tierlog.coordinator.log.GroupRecord.MemberIdentity;
import io.tierlog.coordinator.log.GroupRecord.Subscription;
import io.tierlog.coordinator.membership.GroupContext;
import io.tierlog.coordinator.membership.Membership;
import io.tierlog.coordinator.membership.RequestOrigin;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A group of the KIP-848 protocol, in which the coordinator computes the assignment. A change of the members, their
 * subscriptions or the subscribed topics raises the group epoch; a later heartbeat computes the targets for it. Owned by
 * the shard.
 */
public final class ConsumerGroup implements Membership {
    private static final Logger LOG = LoggerFactory.getLogger(ConsumerGroup.class);
    private static final int MEMBER_BYTES = 2048;
    private static final int PARTITION_BYTES = 192;

    private final GroupContext context;
    private final String groupId;
    private final SubscriptionIndex subscriptions;
    private final Reconciler reconciler = new Reconciler();
    private final Map<String, ConsumerMember> members = new LinkedHashMap<>();
    private final Map<String, ConsumerMember> membersByInstanceId = new HashMap<>();
    private SortedMap<UUID, Integer> partitionCounts = new TreeMap<>();
    private int groupEpoch;
    private int assignmentEpoch;
    private long nextAssignmentNanos;
    private long changeTimeMs;

    public ConsumerGroup(GroupContext context, String groupId) {
        this.context = context;
        this.groupId = groupId;
        this.subscriptions = new SubscriptionIndex(context);
        this.nextAssignmentNanos = context.getMonotonicNanos();
    }

    public ConsumerGroupHeartbeatResponseData handleHeartbeat(
            RequestOrigin origin, ConsumerGroupHeartbeatRequestData request) {
        HeartbeatMessages.validateRequest(request, origin.version());
        if (request.memberEpoch() < 0) {
            leaveGroup(requireMember(request.memberId(), request.instanceId()), request.memberEpoch());
            return new ConsumerGroupHeartbeatResponseData()
                    .setMemberId(request.memberId())
                    .setMemberEpoch(request.memberEpoch());
        }
        boolean joining = request.memberEpoch() == ConsumerGroupHeartbeatRequest.JOIN_GROUP_MEMBER_EPOCH;
        Set<PartitionId> reportedPartitions = HeartbeatMessages.readOwnedPartitions(request);
        ConsumerMember member =
                joining ? joinGroup(origin, request) : requireCurrentMember(request, reportedPartitions);
        boolean changed = updateMember(member, request) || joining;
        member.session.renewSession();
        updateTargets(origin);
        if (joining) {
            reconciler.trimToTarget(member);
        }
        boolean reconciled =
                reconciler.reconcileMember(member, assignmentEpoch, reportedPartitions, context.getMonotonicNanos());
        if (changed || reconciled) {
            member.acknowledgedEpoch = request.memberEpoch();
            writeMember(member);
        }
        // A member reports its partitions again after a failed heartbeat, whose response it may have missed.
        boolean sendsAssignment = reconciled || reportedPartitions != null;
        return new ConsumerGroupHeartbeatResponseData()
                .setMemberId(member.getMemberId())
                .setMemberEpoch(member.epoch)
                .setHeartbeatIntervalMs(
                        (int) context.getConfig().heartbeatInterval().toMillis())
                .setAssignment(sendsAssignment ? HeartbeatMessages.createAssignment(member.assigned.keySet()) : null);
    }

    /** Removes a member for an administrator, who names a static one by its instance id alone, and returns the outcome. */
    public Errors expelMember(String memberId, @Nullable String instanceId) {
        ConsumerMember member = memberId.isEmpty() ? membersByInstanceId.get(instanceId) : members.get(memberId);
        if (member == null) {
            return Errors.UNKNOWN_MEMBER_ID;
        }
        evictMember(member, "an administrator requested it");
        return Errors.NONE;
    }

    /** Throws unless {@code memberId} is a member that has reached {@code memberEpoch}. An older epoch may read. */
    public void validateOffsetFetch(String memberId, int memberEpoch) {
        ConsumerMember member = requireMember(memberId, null);
        if (memberEpoch > member.epoch) {
            throw createEpochException(Errors.STALE_MEMBER_EPOCH, member, memberEpoch);
        }
    }

    public ConsumerGroupDescribeResponseData.DescribedGroup describeGroup() {
        return new ConsumerGroupDescribeResponseData.DescribedGroup()
                .setGroupId(groupId)
                .setGroupState(getState().toString())
                .setGroupEpoch(groupEpoch)
                .setAssignmentEpoch(assignmentEpoch)
                .setAssignorName(subscriptions.selectAssignor().getName())
                .setMembers(members.values().stream()
                        .map(member -> MemberDescriptions.describeMember(member, context.getImage()))
                        .toList());
    }

    public void replayGroup(GroupRecord.ConsumerGroupChanged record) {
        changeTimeMs = record.clusterTimeMs();
        groupEpoch = record.groupEpoch();
        assignmentEpoch = record.assignmentEpoch();
        setPartitionCounts(record.partitionCounts());
    }

    public void replayMember(GroupRecord.ConsumerMemberChanged record) {
        SubscriptionIndex.Entry entry = subscriptions.prepareEntry(record.subscription());
        ConsumerMember member = members.get(record.identity().memberId());
        if (member == null) {
            member = addMember(record.identity(), entry);
        }
        setSubscription(member, entry);
        member.restoreState(record);
    }

    /** The member is missing if its record was deleted; the checkpoint that follows then has both. */
    public void replayIdleTime(GroupRecord.ConsumerMemberIdle record) {
        ConsumerMember member = members.get(record.memberId());
        if (member != null) {
            member.session.replayIdleTime(record.idleMs());
        }
    }

    @Override
    public void replayRemoval(String memberId) {
        ConsumerMember member = members.get(memberId);
        if (member != null) {
            discardMember(member);
        }
    }

    @Override
    public void resumeMembers() {
        for (ConsumerMember member : members.values()) {
            member.session.resumeSession();
            reconciler.resumeMember(member, context.getMonotonicNanos());
        }
    }

    @Override
    public void writeState() {
        writeGroup();
        for (ConsumerMember member : members.values()) {
            writeMember(member);
            member.session.writeState();
        }
    }

    @Override
    public void close() {
        setPartitionCounts(new TreeMap<>());
    }

    @Override
    public GroupType getType() {
        return GroupType.CONSUMER;
    }

    @Override
    public GroupState getState() {
        if (members.isEmpty()) {
            return GroupState.EMPTY;
        }
        if (groupEpoch > assignmentEpoch) {
            return GroupState.ASSIGNING;
        }
        return members.values().stream()
                        .allMatch(member -> member.hasDeparted() || member.isReconciled(assignmentEpoch))
                ? GroupState.STABLE
                : GroupState.RECONCILING;
    }

    @Override
    public String getProtocolType() {
        return ConsumerProtocol.PROTOCOL_TYPE;
    }

    @Override
    public int getMemberCount() {
        return members.size();
    }

    @Override
    public long getChangeTimeMs() {
        return changeTimeMs;
    }

    @Override
    public Optional<Set<String>> findSubscribedTopics() {
        return Optional.of(subscriptions.resolvePartitionCounts(null).keySet().stream()
                .map(topicId -> Objects.requireNonNull(context.getImage().getTopic(topicId))
                        .name())
                .collect(Collectors.toSet()));
    }

    /** A commit may overlap the heartbeat that raises the member's epoch, so an older epoch counts for partitions that it kept. */
    @Override
    public void validateCommit(OffsetCommitRequestData request, List<PartitionId> partitionIds) {
        ConsumerMember member = requireMember(request.memberId(), null);
        int epoch = request.generationIdOrMemberEpoch();
        boolean keptPartitions = epoch < member.epoch
                && partitionIds.stream().allMatch(partitionId -> member.holdsSince(partitionId, epoch));
        if (member.hasDeparted() || (epoch != member.epoch && !keptPartitions)) {
            throw createEpochException(Errors.STALE_MEMBER_EPOCH, member, epoch);
        }
    }

    @Override
    public DescribeGroupsResponseData.DescribedGroup describeMembers() {
        GroupState state = getState();
        return new DescribeGroupsResponseData.DescribedGroup()
                .setGroupId(groupId)
                .setGroupState((state == GroupState.EMPTY || state == GroupState.STABLE
                                ? state
                                : GroupState.COMPLETING_REBALANCE)
                        .toString())
                .setProtocolType(getProtocolType())
                .setProtocolData(subscriptions.selectAssignor().getName())
                .setMembers(members.values().stream()
                        .map(member -> MemberDescriptions.describeAsClassic(member, context.getImage()))
                        .toList());
    }

    private ConsumerMember joinGroup(RequestOrigin origin, ConsumerGroupHeartbeatRequestData request) {
        ConsumerMember existing = members.get(request.memberId());
        if (existing != null) {
            return requireMember(request.memberId(), request.instanceId());
        }
        ConsumerMember predecessor = membersByInstanceId.get(request.instanceId());
        if (predecessor == null) {
            context.checkMemberCount(groupId, members.size());
        } else if (!predecessor.hasDeparted()) {
            throw new RequestException(
                    Errors.UNRELEASED_INSTANCE_ID,
                    "instanceId=%s is in use by memberId=%s"
                            .formatted(request.instanceId(), predecessor.getMemberId()));
        }
        SubscriptionIndex.Entry entry = prepareSubscription(
                Objects.requireNonNull(HeartbeatMessages.readSubscription(request, HeartbeatMessages.NO_SUBSCRIPTION)),
                predecessor == null ? MEMBER_BYTES : 0);
        String memberId =
                request.memberId().isEmpty() ? context.generateMemberId(origin.clientId()) : request.memberId();
        ConsumerMember member = addMember(
                new MemberIdentity(memberId, request.instanceId(), origin.clientId(), origin.clientHost()), entry);
        if (predecessor != null) {
            reconciler.transferPartitions(predecessor, member);
            removeMember(predecessor);
        }
        if (predecessor == null || !predecessor.subscriptionEntry.subscription.equals(entry.subscription)) {
            raiseGroupEpoch();
        }
        return member;
    }

    private void leaveGroup(ConsumerMember member, int requestEpoch) {
        if (requestEpoch == ConsumerGroupHeartbeatRequest.LEAVE_GROUP_STATIC_MEMBER_EPOCH
                && member.identity.instanceId() != null) {
            member.epoch = requestEpoch;
            member.session.renewSession();
            reconciler.trimToTarget(member);
            writeMember(member);
        } else {
            evictMember(member, "it left");
        }
    }

    /** Applies the fields that {@code request} sets, and returns whether any changed. */
    private boolean updateMember(ConsumerMember member, ConsumerGroupHeartbeatRequestData request) {
        boolean changed = false;
        Subscription previous = member.subscriptionEntry.subscription;
        Subscription subscription = HeartbeatMessages.readSubscription(
                request, request.memberEpoch() == 0 ? HeartbeatMessages.NO_SUBSCRIPTION : previous);
        if (subscription != null && !subscription.equals(previous)) {
            setSubscription(member, prepareSubscription(subscription, 0));
            raiseGroupEpoch();
            changed = true;
        }
        if (request.rebalanceTimeoutMs() >= 0 && request.rebalanceTimeoutMs() != member.rebalanceTimeoutMs) {
            member.rebalanceTimeoutMs = request.rebalanceTimeoutMs();
            changed = true;
        }
        if (request.rackId() != null && !request.rackId().equals(member.rackId)) {
            member.rackId = request.rackId();
            changed = true;
        }
        return changed;
    }

    private SubscriptionIndex.Entry prepareSubscription(Subscription subscription, long otherGrowthBytes) {
        context.checkMemberBytes("subscription", SubscriptionIndex.estimateBytes(subscription));
        SubscriptionIndex.Entry entry = subscriptions.prepareEntry(subscription);
        context.checkCapacity(
                groupId, otherGrowthBytes + subscriptions.estimateGrowthBytes(entry), Errors.GROUP_MAX_SIZE_REACHED);
        return entry;
    }

    private void setSubscription(ConsumerMember member, SubscriptionIndex.Entry entry) {
        subscriptions.retainEntry(entry);
        subscriptions.releaseEntry(member.subscriptionEntry);
        member.subscriptionEntry = entry;
    }

    @SuppressWarnings("ReferenceEquality") // Most heartbeats find the same map, and need not compare its entries.
    private void updateTargets(RequestOrigin origin) {
        SortedMap<UUID, Integer> currentCounts = subscriptions.resolvePartitionCounts(origin.topicFilter());
        if (currentCounts != partitionCounts) {
            boolean topicsChanged = !currentCounts.equals(partitionCounts);
            setPartitionCounts(currentCounts);
            if (topicsChanged) {
                raiseGroupEpoch();
            }
        }
        // When many members join at once, one run of the assignor serves all that arrived within the interval.
        if (groupEpoch > assignmentEpoch
                && (members.size() == 1 || context.getMonotonicNanos() - nextAssignmentNanos >= 0)) {
            computeTargets();
            nextAssignmentNanos = context.getMonotonicNanos()
                    + context.getConfig().assignmentInterval().toNanos();
        }
    }

    private void setPartitionCounts(SortedMap<UUID, Integer> counts) {
        context.addStateBytes(PARTITION_BYTES * (sumCounts(counts) - sumCounts(partitionCounts)));
        partitionCounts = counts;
    }

    private static long sumCounts(Map<UUID, Integer> counts) {
        return counts.values().stream().mapToLong(Integer::longValue).sum();
    }

    private void computeTargets() {
        List<ConsumerMember> orderedMembers = List.copyOf(members.values());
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
                writeMember(member);
            }
        }
    }

    private ConsumerMember requireMember(String memberId, @Nullable String instanceId) {
        ConsumerMember member = instanceId == null ? members.get(memberId) : membersByInstanceId.get(instanceId);
        if (member == null) {
            throw new RequestException(
                    Errors.UNKNOWN_MEMBER_ID, "groupId=%s has no memberId=%s".formatted(groupId, memberId));
        }
        if (!member.getMemberId().equals(memberId)) {
            throw new RequestException(
                    Errors.FENCED_INSTANCE_ID,
                    "instanceId=%s belongs to memberId=%s".formatted(instanceId, member.getMemberId()));
        }
        return member;
    }

    private ConsumerMember requireCurrentMember(
            ConsumerGroupHeartbeatRequestData request, @Nullable Set<PartitionId> reportedPartitions) {
        ConsumerMember member = requireMember(request.memberId(), request.instanceId());
        int epoch = request.memberEpoch();
        boolean missedResponse = epoch >= member.acknowledgedEpoch
                && epoch < member.epoch
                && reportedPartitions != null
                && reportedPartitions.stream().allMatch(partitionId -> member.holdsSince(partitionId, epoch));
        if (epoch != member.epoch && !missedResponse) {
            throw createEpochException(Errors.FENCED_MEMBER_EPOCH, member, epoch);
        }
        return member;
    }

    private ConsumerMember addMember(MemberIdentity identity, SubscriptionIndex.Entry entry) {
        ConsumerMember member = new ConsumerMember(context, groupId, identity, entry, this::evictMember);
        members.put(identity.memberId(), member);
        if (identity.instanceId() != null) {
            membersByInstanceId.put(identity.instanceId(), member);
        }
        subscriptions.retainEntry(entry);
        context.addStateBytes(MEMBER_BYTES);
        return member;
    }

    private void evictMember(ConsumerMember member, String reason) {
        LOG.info("Removing memberId={} from groupId={}, because {}", member.getMemberId(), groupId, reason);
        removeMember(member);
        if (members.isEmpty()) {
            setPartitionCounts(new TreeMap<>());
        }
        raiseGroupEpoch();
    }

    private void removeMember(ConsumerMember member) {
        reconciler.releasePartitions(member);
        discardMember(member);
        context.writeRecord(new GroupRecord.MemberRemoved(groupId, member.getMemberId()));
    }

    private void discardMember(ConsumerMember member) {
        members.remove(member.getMemberId());
        membersByInstanceId.remove(member.identity.instanceId(), member);
        subscriptions.releaseEntry(member.subscriptionEntry);
        member.session.cancelSession();
        member.revocation.cancel();
        context.addStateBytes(-MEMBER_BYTES);
    }

    private void raiseGroupEpoch() {
        groupEpoch++;
        changeTimeMs = context.getImage().clusterTimeMs();
        writeGroup();
    }

    private void writeGroup() {
        context.writeRecord(new GroupRecord.ConsumerGroupChanged(
                groupId, changeTimeMs, groupEpoch, assignmentEpoch, partitionCounts));
    }

    private void writeMember(ConsumerMember member) {
        context.writeRecord(member.createRecord(groupId));
    }

    private RequestException createEpochException(Errors error, ConsumerMember member, int epoch) {
        return new RequestException(
                error,
                "memberId=%s of groupId=%s has memberEpoch=%d, not %d"
                        .formatted(member.getMemberId(), groupId, member.epoch, epoch));
    }
}
