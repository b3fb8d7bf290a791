package io.tierlog.coordinator.consumer;

import io.tierlog.common.PartitionId;
import io.tierlog.coordinator.log.GroupRecord;
import io.tierlog.coordinator.log.GroupRecord.MemberIdentity;
import io.tierlog.coordinator.log.GroupRecord.OwnedPartition;
import io.tierlog.coordinator.membership.Deadline;
import io.tierlog.coordinator.membership.Deadlines;
import io.tierlog.coordinator.membership.GroupConfig;
import io.tierlog.coordinator.membership.MemberSession;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.jspecify.annotations.Nullable;

/** One member of a KIP-848 group. Owned by the shard. */
final class ConsumerMember {
    private static final int HEARTBEATS_PER_STEP = 3;

    /** A member on a slow link misses fewer heartbeats. */
    private static final int UNRESPONSIVE_HEARTBEAT_COUNT = 9;

    final MemberIdentity identity;
    final MemberSession session;
    private final long unresponsiveMs;
    final Deadline revocation;

    /** The partitions that the member may use, each with the member epoch in which it received it. */
    final NavigableMap<PartitionId, Integer> assigned = new TreeMap<>();

    /** The revoked partitions whose release the member has not confirmed, with the same epochs. */
    final NavigableMap<PartitionId, Integer> revoking = new TreeMap<>();

    NavigableSet<PartitionId> target = new TreeSet<>();
    SubscriptionIndex.Entry subscriptionEntry;

    @Nullable
    String rackId;

    int rebalanceTimeoutMs;
    int epoch;

    /** The accept time of the connection of the last heartbeat. An earlier coordinator may have had one on any connection before the load. */
    long connectionNanos;

    /** The epoch that the member had reported when it got {@link #epoch}; it reports that again if the response was lost. */
    int acknowledgedEpoch;

    /** The assigned partitions that no report of the member has included since it was given them. */
    final NavigableSet<PartitionId> unconfirmed = new TreeSet<>();

    private @Nullable Map<String, UUID> checkedTopicIds;

    ConsumerMember(
            GroupConfig config,
            Deadlines deadlines,
            Consumer<GroupRecord> recordWriter,
            String groupId,
            MemberIdentity identity,
            SubscriptionIndex.Entry subscriptionEntry,
            Consumer<ConsumerMember> idleHandler,
            Consumer<ConsumerMember> revocationTimeoutHandler) {
        this.identity = identity;
        this.subscriptionEntry = subscriptionEntry;
        this.session = new MemberSession(
                deadlines, recordWriter, groupId, identity.memberId(), () -> idleHandler.accept(this));
        long heartbeatMs = config.heartbeatInterval().toMillis();
        session.setTimeout(config.sessionTimeout().toMillis(), HEARTBEATS_PER_STEP * heartbeatMs);
        this.unresponsiveMs = UNRESPONSIVE_HEARTBEAT_COUNT * heartbeatMs;
        this.revocation = deadlines.createDeadline(() -> revocationTimeoutHandler.accept(this));
    }

    String getMemberId() {
        return identity.memberId();
    }

    /** Returns whether this static member has left, and keeps its partitions for its successor until its session expires. */
    boolean hasDeparted() {
        return epoch == ConsumerGroupHeartbeatRequest.LEAVE_GROUP_STATIC_MEMBER_EPOCH;
    }

    /** Returns whether this member has missed several heartbeats. A static member may do so until its session expires. */
    boolean isUnresponsive() {
        return session.getIdleMs() >= unresponsiveMs && identity.instanceId() == null;
    }

    boolean isReconciled(int assignmentEpoch) {
        return epoch == assignmentEpoch && revoking.isEmpty() && assigned.size() == target.size();
    }

    /** Returns whether the member has held {@code partitionId} without interruption since {@code memberEpoch}. */
    boolean holdsSince(PartitionId partitionId, int memberEpoch) {
        return assigned.getOrDefault(partitionId, revoking.getOrDefault(partitionId, Integer.MAX_VALUE)) <= memberEpoch;
    }

    boolean holdsPartition(PartitionId partitionId) {
        return assigned.containsKey(partitionId) || revoking.containsKey(partitionId);
    }

    /** Returns the indexes of the partitions that the member holds in deleted topics. */
    Set<Integer> listDeletedIndexes(MetadataImage image) {
        return Stream.concat(assigned.keySet().stream(), revoking.keySet().stream())
                .filter(partitionId -> image.getVisibleTopic(partitionId.topicId()) == null)
                .map(PartitionId::index)
                .collect(Collectors.toSet());
    }

    GroupRecord createRecord(String groupId) {
        return new GroupRecord.ConsumerMemberChanged(
                groupId,
                identity,
                rackId,
                rebalanceTimeoutMs,
                subscriptionEntry.subscription,
                epoch,
                acknowledgedEpoch,
                listPartitions(assigned),
                listPartitions(revoking),
                List.copyOf(unconfirmed),
                List.copyOf(target));
    }

    void restoreState(GroupRecord.ConsumerMemberChanged record) {
        unconfirmed.clear();
        unconfirmed.addAll(record.unconfirmedPartitions());
        rackId = record.rackId();
        rebalanceTimeoutMs = record.rebalanceTimeoutMs();
        epoch = record.memberEpoch();
        acknowledgedEpoch = record.acknowledgedEpoch();
        target = new TreeSet<>(record.targetPartitions());
        restorePartitions(assigned, record.assignedPartitions());
        restorePartitions(revoking, record.revokingPartitions());
    }

    private static List<OwnedPartition> listPartitions(NavigableMap<PartitionId, Integer> epochs) {
        return epochs.entrySet().stream()
                .map(entry -> new OwnedPartition(entry.getKey(), entry.getValue()))
                .toList();
    }

    private static void restorePartitions(NavigableMap<PartitionId, Integer> epochs, List<OwnedPartition> partitions) {
        epochs.clear();
        partitions.forEach(partition -> epochs.put(partition.partitionId(), partition.assignedEpoch()));
    }

    /** Returns whether an assigned topic may have been renamed since the last call, so that the member needs its new id. */
    @SuppressWarnings("ReferenceEquality") // An unchanged map keeps its identity from one image to the next.
    boolean detectRenamedTopics(MetadataImage image) {
        boolean namesChanged = checkedTopicIds != image.topicIdsByName();
        checkedTopicIds = image.topicIdsByName();
        return namesChanged
                && assigned.keySet().stream().anyMatch(partitionId -> {
                    Topic topic = image.getTopic(partitionId.topicId());
                    return topic != null && topic.rename() != null;
                });
    }
}
