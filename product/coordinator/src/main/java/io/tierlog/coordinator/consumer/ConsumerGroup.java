package io.tierlog.coordinator.consumer;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.Worker;
import io.tierlog.coordinator.log.GroupRecord;
import io.tierlog.coordinator.log.GroupRecord.MemberIdentity;
import io.tierlog.coordinator.log.GroupRecord.Subscription;
import io.tierlog.coordinator.membership.Deadlines;
import io.tierlog.coordinator.membership.GroupConfig;
import io.tierlog.coordinator.membership.MemberIds;
import io.tierlog.coordinator.membership.MemberIndex;
import io.tierlog.coordinator.membership.Membership;
import io.tierlog.coordinator.membership.RequestOrigin;
import io.tierlog.coordinator.membership.StateBudget;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
 * A group of the KIP-848 protocol, in which the coordinator computes the assignment. This class handles the
 * requests of the members; {@link TargetAssignment} holds the epochs. Owned by the shard.
 */
public final class ConsumerGroup implements Membership {
    private static final Logger LOG = LoggerFactory.getLogger(ConsumerGroup.class);
    private static final int MAX_RACK_ID_LENGTH = 128;

    /** Includes a rack id of the maximum length, which any heartbeat can set. */
    private static final int MEMBER_BYTES = 2048 + 2 * MAX_RACK_ID_LENGTH;

    private final GroupConfig config;
    private final StateBudget budget;
    private final Clock clock;
    private final Deadlines deadlines;
    private final MemberIds memberIds;
    private final Supplier<MetadataImage> imageSupplier;
    private final Consumer<GroupRecord> recordWriter;
    private final String groupId;
    private final SubscriptionIndex subscriptions;
    private final Reconciler reconciler = new Reconciler();
    private final Set<String> discardedMemberIds = new TreeSet<>();
    private final MemberIndex<ConsumerMember> members;
    private final TargetAssignment targets;

    /** Set while a load discards the members of this group for lack of memory. */
    private boolean discardsMembers;

    public ConsumerGroup(
            GroupConfig config,
            StateBudget budget,
            Clock clock,
            Deadlines deadlines,
            Worker worker,
            MemberIds memberIds,
            Supplier<MetadataImage> imageSupplier,
            LongSupplier timeSupplier,
            Consumer<GroupRecord> recordWriter,
            String groupId) {
        this.config = config;
        this.budget = budget;
        this.clock = clock;
        this.deadlines = deadlines;
        this.memberIds = memberIds;
        this.imageSupplier = imageSupplier;
        this.recordWriter = recordWriter;
        this.groupId = groupId;
        this.subscriptions = new SubscriptionIndex(
                budget, pattern -> new PatternResolver(pattern, worker, deadlines, budget, groupId));
        this.members = new MemberIndex<>(groupId, member -> member.identity);
        this.targets = new TargetAssignment(
                config,
                budget,
                clock,
                imageSupplier,
                timeSupplier,
                recordWriter,
                groupId,
                members,
                subscriptions,
                reconciler);
    }

    /** After NETWORK_EXCEPTION, the caller must close the connection of {@code origin}. */
    public ConsumerGroupHeartbeatResponseData handleHeartbeat(
            RequestOrigin origin, ConsumerGroupHeartbeatRequestData request) {
        HeartbeatMessages.validateRequest(request, origin.version());
        checkConnection(origin, request.memberId());
        if (request.memberEpoch() < 0) {
            ConsumerMember leavingMember = members.requireMember(request.memberId(), request.instanceId());
            leavingMember.connectionNanos = origin.connectionNanos();
            leaveGroup(leavingMember, request.memberEpoch());
            return new ConsumerGroupHeartbeatResponseData()
                    .setMemberId(request.memberId())
                    .setMemberEpoch(request.memberEpoch());
        }
        boolean joining = request.memberEpoch() == ConsumerGroupHeartbeatRequest.JOIN_GROUP_MEMBER_EPOCH;
        Set<PartitionId> reportedPartitions = HeartbeatMessages.readOwnedPartitions(request, imageSupplier.get());
        ConsumerMember member =
                joining ? joinGroup(origin, request) : requireCurrentMember(request, reportedPartitions);
        member.connectionNanos = origin.connectionNanos();
        boolean changed = updateMember(member, request) || joining;
        if (member.isUnresponsive() && member.epoch < targets.getAssignmentEpoch()) {
            // The targets may have been computed without it.
            targets.raiseGroupEpoch();
        }
        member.session.renewSession();
        try {
            targets.updateTargets(origin, member);
        } catch (RequestException refusal) {
            // The refusal is not thrown, because the state has changed.
            removeMemberAndRebalance(member, "its subscription is refused: " + refusal.getMessage());
            return new ConsumerGroupHeartbeatResponseData()
                    .setErrorCode(refusal.getError().code())
                    .setErrorMessage(refusal.getMessage());
        }
        if (joining) {
            if (targets.getGroupEpoch() > targets.getAssignmentEpoch()) {
                // The target may be that of an earlier subscription.
                member.target.removeIf(
                        partitionId -> !member.subscriptionEntry.topicIds.contains(partitionId.topicId()));
            }
            reconciler.trimToTarget(member);
        }
        boolean reconciled = reconciler.reconcileMember(
                member, targets.getAssignmentEpoch(), reportedPartitions, imageSupplier.get());
        if (changed || reconciled) {
            member.acknowledgedEpoch = request.memberEpoch();
            writeMember(member);
        }
        // A member reports its partitions again after a failed heartbeat, whose response it may have missed.
        boolean sendsAssignment =
                member.detectRenamedTopics(imageSupplier.get()) || reconciled || reportedPartitions != null;
        return new ConsumerGroupHeartbeatResponseData()
                .setMemberId(member.getMemberId())
                .setMemberEpoch(member.epoch)
                .setHeartbeatIntervalMs((int) config.heartbeatInterval().toMillis())
                .setAssignment(
                        sendsAssignment
                                ? HeartbeatMessages.createAssignment(member.assigned.keySet(), imageSupplier.get())
                                : null);
    }

    /** Removes a member for an administrator, who names a static one by its instance id alone, and returns the outcome. */
    public Errors removeMemberForAdmin(String memberId, @Nullable String instanceId) {
        ConsumerMember member = memberId.isEmpty() ? members.findInstance(instanceId) : members.findMember(memberId);
        if (member == null) {
            return Errors.UNKNOWN_MEMBER_ID;
        }
        removeMemberAndRebalance(member, "an administrator requested it");
        return Errors.NONE;
    }

    /** Throws unless {@code memberId} is a member that has reached {@code memberEpoch}. An older epoch may read. */
    public void validateOffsetFetch(String memberId, int memberEpoch) {
        ConsumerMember member = members.requireMember(memberId, null);
        if (memberEpoch > member.epoch) {
            throw createEpochException(Errors.STALE_MEMBER_EPOCH, member, memberEpoch);
        }
    }

    public ConsumerGroupDescribeResponseData.DescribedGroup describeGroup() {
        return new ConsumerGroupDescribeResponseData.DescribedGroup()
                .setGroupId(groupId)
                .setGroupState(getState().toString())
                .setGroupEpoch(targets.getGroupEpoch())
                .setAssignmentEpoch(targets.getAssignmentEpoch())
                .setAssignorName(subscriptions.selectAssignor().getName())
                .setMembers(members.getAll().stream()
                        .map(member -> MemberDescriptions.describeMember(member, imageSupplier.get()))
                        .toList());
    }

    public void replayGroup(GroupRecord.ConsumerGroupChanged record) {
        targets.replayGroup(record);
        enforceLoadLimit();
    }

    public void replayMember(GroupRecord.ConsumerMemberChanged record) {
        SubscriptionIndex.Entry entry = subscriptions.restoreEntry(record.subscription());
        ConsumerMember member = members.findMember(record.identity().memberId());
        if (member == null) {
            member = addMember(record.identity(), entry);
        }
        setSubscription(member, entry);
        member.restoreState(record);
        member.connectionNanos = clock.getMonotonicNanos();
        enforceLoadLimit();
    }

    @Override
    public void replayIdleTime(GroupRecord.ConsumerMemberIdle record) {
        ConsumerMember member = members.findMember(record.memberId());
        if (member != null) {
            member.session.replayIdleTime(record.idleMs());
        }
    }

    @Override
    public void replayRemoval(String memberId) {
        discardedMemberIds.remove(memberId);
        ConsumerMember member = members.findMember(memberId);
        if (member != null) {
            removeMemberFromMemory(member);
        }
    }

    @Override
    public void resumeMembers(boolean followsLoss) {
        if (!discardedMemberIds.isEmpty()) {
            LOG.warn(
                    "Removing memberCount={} from groupId={}, because the stored members exceed the memory for groups",
                    discardedMemberIds.size(),
                    groupId);
            discardedMemberIds.forEach(
                    memberId -> recordWriter.accept(new GroupRecord.MemberRemoved(groupId, memberId)));
            discardedMemberIds.clear();
            targets.raiseGroupEpoch();
        }
        for (ConsumerMember member : members.getAll()) {
            member.session.resumeSession(followsLoss);
            reconciler.resumeMember(member);
        }
    }

    @Override
    public void writeState() {
        targets.writeGroup();
        for (ConsumerMember member : members.getAll()) {
            writeMember(member);
            member.session.writeState();
        }
    }

    @Override
    public void close() {
        targets.clearPartitionCounts();
    }

    @Override
    public GroupType getType() {
        return GroupType.CONSUMER;
    }

    @Override
    public GroupState getState() {
        if (members.getCount() == 0) {
            return GroupState.EMPTY;
        }
        if (targets.getGroupEpoch() > targets.getAssignmentEpoch()) {
            return GroupState.ASSIGNING;
        }
        return members.getAll().stream()
                        .allMatch(member -> member.hasDeparted() || member.isReconciled(targets.getAssignmentEpoch()))
                ? GroupState.STABLE
                : GroupState.RECONCILING;
    }

    @Override
    public String getProtocolType() {
        return ConsumerProtocol.PROTOCOL_TYPE;
    }

    @Override
    public Map<String, Long> getCommitConnections() {
        return members.getCommitConnections();
    }

    @Override
    public int getMemberCount() {
        return members.getCount();
    }

    @Override
    public long getChangeTimeMs() {
        return targets.getChangeTimeMs();
    }

    @Override
    public Optional<Set<String>> findSubscribedTopics() {
        Stream<String> assignedNames = targets.getTopicIds().stream()
                .map(imageSupplier.get()::getVisibleTopic)
                .filter(Objects::nonNull)
                .map(Topic::name);
        return Optional.of(Stream.concat(subscriptions.listTopicNames().stream(), assignedNames)
                .collect(Collectors.toSet()));
    }

    /** Returns whether {@code request} has its member's current epoch, and another member holds {@code partitionId}. */
    public boolean isHeldByOtherMember(OffsetCommitRequestData request, PartitionId partitionId) {
        ConsumerMember member = members.findMember(request.memberId());
        return member != null
                && member.epoch == request.generationIdOrMemberEpoch()
                && reconciler.isHeld(partitionId)
                && !member.holdsSince(partitionId, member.epoch);
    }

    /**
     * Returns the partitions for which a commit of {@code memberId} may have the position in a deleted topic of the same name:
     * the member does not hold them, but still holds the same index of a deleted topic.
     */
    public Predicate<PartitionId> selectSuccessorPartitions(String memberId) {
        ConsumerMember member = members.findMember(memberId);
        if (member == null) {
            return _ -> false;
        }
        Set<Integer> deletedIndexes = member.listDeletedIndexes(imageSupplier.get());
        return partitionId -> deletedIndexes.contains(partitionId.index()) && !member.holdsPartition(partitionId);
    }

    @Override
    public boolean isRebalancing(String memberId) {
        ConsumerMember member = members.findMember(memberId);
        return member != null && !(member.revoking.isEmpty() && member.unconfirmed.isEmpty());
    }

    /** A commit may overlap the heartbeat that raises the member's epoch, so an older epoch counts for partitions that it kept. */
    @Override
    public void validateCommit(OffsetCommitRequestData request, List<PartitionId> partitionIds) {
        ConsumerMember member = members.requireMember(request.memberId(), null);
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
                .setMembers(members.getAll().stream()
                        .map(member -> MemberDescriptions.describeAsClassic(member, imageSupplier.get()))
                        .toList());
    }

    /** Discards all members during a load that could otherwise exhaust the heap. They join again as far as the budget allows. */
    private void enforceLoadLimit() {
        discardsMembers |= budget.exceedsLoadLimit();
        if (discardsMembers) {
            for (ConsumerMember member : List.copyOf(members.getAll())) {
                discardedMemberIds.add(member.getMemberId());
                removeMemberFromMemory(member);
            }
            targets.clearPartitionCounts();
        }
    }

    /** Refuses a heartbeat that may have been delayed on a connection that its member has since replaced. */
    private void checkConnection(RequestOrigin origin, String memberId) {
        ConsumerMember member = members.findMember(memberId);
        if (member != null && origin.connectionNanos() < member.connectionNanos) {
            throw new RequestException(
                    Errors.NETWORK_EXCEPTION,
                    "memberId=%s may have sent later heartbeats on a newer connection".formatted(memberId));
        }
    }

    private ConsumerMember joinGroup(RequestOrigin origin, ConsumerGroupHeartbeatRequestData request) {
        ConsumerMember existing = members.findMember(request.memberId());
        if (existing != null) {
            return members.requireMember(request.memberId(), request.instanceId());
        }
        ConsumerMember predecessor = members.findInstance(request.instanceId());
        if (predecessor == null) {
            config.checkMemberCount(groupId, members.getCount());
        } else if (!predecessor.hasDeparted()) {
            throw new RequestException(
                    Errors.UNRELEASED_INSTANCE_ID,
                    "instanceId=%s is in use by memberId=%s"
                            .formatted(request.instanceId(), predecessor.getMemberId()));
        }
        MemberIdentity identity = origin.createIdentity(
                request.memberId().isEmpty() ? memberIds.generateMemberId(origin.clientId()) : request.memberId(),
                request.instanceId());
        SubscriptionIndex.Entry entry = prepareSubscription(
                Objects.requireNonNull(HeartbeatMessages.readSubscription(request, HeartbeatMessages.NO_SUBSCRIPTION)),
                predecessor == null ? null : predecessor.subscriptionEntry,
                estimateMemberBytes(identity) - (predecessor == null ? 0 : estimateMemberBytes(predecessor.identity)));
        ConsumerMember member = addMember(identity, entry);
        if (predecessor != null) {
            reconciler.transferPartitions(predecessor, member);
            removeMemberDurably(predecessor);
        }
        if (predecessor == null || !predecessor.subscriptionEntry.subscription.equals(entry.subscription)) {
            targets.raiseGroupEpoch();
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
            removeMemberAndRebalance(member, "it left");
        }
    }

    /** Applies the fields that {@code request} sets, and returns whether any changed. */
    private boolean updateMember(ConsumerMember member, ConsumerGroupHeartbeatRequestData request) {
        boolean changed = false;
        Subscription previous = member.subscriptionEntry.subscription;
        Subscription subscription = HeartbeatMessages.readSubscription(
                request, request.memberEpoch() == 0 ? HeartbeatMessages.NO_SUBSCRIPTION : previous);
        if (subscription != null && !subscription.equals(previous)) {
            setSubscription(member, prepareSubscription(subscription, member.subscriptionEntry, 0));
            targets.raiseGroupEpoch();
            changed = true;
        }
        if (request.rebalanceTimeoutMs() >= 0 && request.rebalanceTimeoutMs() != member.rebalanceTimeoutMs) {
            member.rebalanceTimeoutMs = request.rebalanceTimeoutMs();
            changed = true;
        }
        String rackId =
                request.rackId() == null ? member.rackId : MemberIds.truncateId(request.rackId(), MAX_RACK_ID_LENGTH);
        if (!Objects.equals(rackId, member.rackId)) {
            member.rackId = rackId;
            changed = true;
        }
        return changed;
    }

    /** Checks the limits for a member whose entry {@code replaced} is replaced, or for a new member if that is null. */
    private SubscriptionIndex.Entry prepareSubscription(
            Subscription subscription, SubscriptionIndex.@Nullable Entry replaced, long memberGrowthBytes) {
        config.checkMemberBytes("subscription", SubscriptionIndex.estimateBytes(subscription));
        SubscriptionIndex.Entry entry = subscriptions.prepareEntry(subscription, replaced);
        budget.checkCapacity(
                groupId,
                StateBudget.Growth.MEMBERS,
                memberGrowthBytes + subscriptions.estimateGrowthBytes(entry),
                Errors.GROUP_MAX_SIZE_REACHED);
        return entry;
    }

    private void setSubscription(ConsumerMember member, SubscriptionIndex.Entry entry) {
        subscriptions.retainEntry(entry);
        subscriptions.releaseEntry(member.subscriptionEntry);
        member.subscriptionEntry = entry;
    }

    private ConsumerMember requireCurrentMember(
            ConsumerGroupHeartbeatRequestData request, @Nullable Set<PartitionId> reportedPartitions) {
        ConsumerMember member = members.requireMember(request.memberId(), request.instanceId());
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
        ConsumerMember member = new ConsumerMember(
                config,
                deadlines,
                recordWriter,
                groupId,
                MemberIds.truncateClientId(identity),
                entry,
                this::handleIdleMember,
                expired -> removeMemberAndRebalance(expired, "it exceeded its rebalance timeout"));
        members.addMember(member);
        subscriptions.retainEntry(entry);
        budget.addMemberBytes(estimateMemberBytes(member.identity));
        return member;
    }

    /** As in a classic group, a rebalance waits for a member for at most that member's rebalance timeout. */
    private void handleIdleMember(ConsumerMember member) {
        if (member.session.isExpired()) {
            removeMemberAndRebalance(member, "its session expired");
        } else if (member.isUnresponsive()
                && member.epoch < targets.getGroupEpoch()
                && member.session.getIdleMs() >= member.rebalanceTimeoutMs) {
            removeMemberAndRebalance(
                    member, "the group rebalances, and it sent no heartbeat within its rebalance timeout");
        } else if (member.isUnresponsive() && !member.target.stream().allMatch(reconciler::isHeld)) {
            targets.raiseGroupEpoch();
        }
    }

    private void removeMemberAndRebalance(ConsumerMember member, String reason) {
        LOG.info("Removing memberId={} from groupId={}, because {}", member.getMemberId(), groupId, reason);
        removeMemberDurably(member);
        if (members.getCount() == 0) {
            targets.clearPartitionCounts();
        }
        targets.raiseGroupEpoch();
    }

    private void removeMemberDurably(ConsumerMember member) {
        reconciler.releasePartitions(member);
        removeMemberFromMemory(member);
        recordWriter.accept(new GroupRecord.MemberRemoved(groupId, member.getMemberId()));
    }

    private void removeMemberFromMemory(ConsumerMember member) {
        members.removeMember(member);
        subscriptions.releaseEntry(member.subscriptionEntry);
        member.session.cancelSession();
        member.revocation.cancel();
        budget.addMemberBytes(-estimateMemberBytes(member.identity));
    }

    private static long estimateMemberBytes(MemberIdentity identity) {
        return MEMBER_BYTES + MemberIds.estimateIdentityBytes(identity);
    }

    private void writeMember(ConsumerMember member) {
        recordWriter.accept(member.createRecord(groupId));
    }

    private RequestException createEpochException(Errors error, ConsumerMember member, int epoch) {
        return new RequestException(
                error,
                "memberId=%s of groupId=%s has memberEpoch=%d, not %d"
                        .formatted(member.getMemberId(), groupId, member.epoch, epoch));
    }
}
