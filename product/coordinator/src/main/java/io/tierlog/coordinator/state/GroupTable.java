package io.tierlog.coordinator.state;

import io.tierlog.common.RequestException;
import io.tierlog.coordinator.classic.ClassicGroup;
import io.tierlog.coordinator.consumer.ConsumerGroup;
import io.tierlog.coordinator.log.GroupCheckpointer;
import io.tierlog.coordinator.log.GroupRecord;
import io.tierlog.coordinator.membership.GroupConfig;
import io.tierlog.coordinator.membership.Membership;
import io.tierlog.coordinator.membership.StateBudget;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The groups of one partition of the offsets topic. A request changes this state at once and writes records that
 * reproduce the change; its response is held back until they are committed. Owned by the shard.
 */
public final class GroupTable implements GroupCheckpointer.Source {
    private static final Logger LOG = LoggerFactory.getLogger(GroupTable.class);

    private final GroupConfig config;
    private final StateBudget budget;
    private final Supplier<MetadataImage> imageSupplier;
    private final Consumer<GroupRecord> recordWriter;
    private final Function<String, ClassicGroup> classicGroupFactory;
    private final Function<String, ConsumerGroup> consumerGroupFactory;

    /** Includes every topic for which a group has an offset. */
    private final Set<UUID> committedTopicIds = new HashSet<>();

    /** Includes every topic for which a group has an imported offset. */
    private final Set<UUID> importedTopicIds = new HashSet<>();

    private final SortedMap<String, Group> groups = new TreeMap<>();

    public GroupTable(
            GroupConfig config,
            StateBudget budget,
            Supplier<MetadataImage> imageSupplier,
            Consumer<GroupRecord> recordWriter,
            Function<String, ClassicGroup> classicGroupFactory,
            Function<String, ConsumerGroup> consumerGroupFactory) {
        this.config = config;
        this.budget = budget;
        this.imageSupplier = imageSupplier;
        this.recordWriter = recordWriter;
        this.classicGroupFactory = classicGroupFactory;
        this.consumerGroupFactory = consumerGroupFactory;
    }

    /** Applies a record during a load. The log may start with changes to a group whose complete state follows later. */
    public void replayRecord(GroupRecord.GroupChange record) {
        String groupId = record.groupId();
        switch (record) {
            case GroupRecord.OffsetsCommitted commit -> applyCommit(commit);
            case GroupRecord.OffsetsImported imported -> applyImport(imported);
            case GroupRecord.OffsetsDeleted deletion -> obtainGroup(groupId).removeOffsets(deletion.partitionIds());
            case GroupRecord.GroupDeleted _ -> discardGroup(groupId);
            case GroupRecord.MemberRemoved removal ->
                obtainGroup(groupId).getMembership().replayRemoval(removal.memberId());
            case GroupRecord.ClassicGroupChanged change ->
                obtainClassicGroup(groupId).replayGroup(change);
            case GroupRecord.ClassicMemberChanged change ->
                obtainClassicGroup(groupId).replayMember(change);
            case GroupRecord.ConsumerGroupChanged change ->
                obtainConsumerGroup(groupId).replayGroup(change);
            case GroupRecord.ConsumerMemberChanged change ->
                obtainConsumerGroup(groupId).replayMember(change);
            case GroupRecord.ConsumerMemberIdle idle ->
                obtainGroup(groupId).getMembership().replayIdleTime(idle);
        }
    }

    public void resumeGroups(boolean followsLoss) {
        removeOffsetsOfDeletedTopics();
        groups.values().forEach(group -> group.completeLoad(followsLoss));
    }

    /**
     * Only frees memory: a topic id is never reused, so no request sees these offsets. It needs no record, because the next load
     * removes the same ones. Imported offsets end with their link.
     */
    public void removeOffsetsOfDeletedTopics() {
        MetadataImage image = imageSupplier.get();
        // A deleted topic keeps its offsets until the purge.
        Set<UUID> deletedTopicIds = committedTopicIds.stream()
                .filter(topicId -> image.getTopic(topicId) == null && !image.mayRegainTopic(topicId))
                .collect(Collectors.toSet());
        if (!deletedTopicIds.isEmpty()) {
            committedTopicIds.removeAll(deletedTopicIds);
            groups.values().forEach(group -> group.removeTopics(deletedTopicIds));
        }
        Set<UUID> unlinkedTopicIds = importedTopicIds.stream()
                .filter(topicId -> Optional.ofNullable(image.getTopic(topicId))
                        .map(Topic::link)
                        .isEmpty())
                .collect(Collectors.toSet());
        if (importedTopicIds.removeAll(unlinkedTopicIds)) {
            groups.values().forEach(group -> group.removeImportedTopics(unlinkedTopicIds));
        }
    }

    public void deleteExpiredGroups() {
        for (String groupId : groups.entrySet().stream()
                .filter(entry ->
                        entry.getValue().isExpired(config, imageSupplier.get().clusterTimeMs()))
                .map(Map.Entry::getKey)
                .toList()) {
            LOG.info("Deleting groupId={}, because it has had no member and no commit for its retention time", groupId);
            deleteGroup(groupId);
        }
    }

    List<String> listGroupIds() {
        return List.copyOf(groups.keySet());
    }

    @Override
    public List<IntSupplier> listStateWriters() {
        return groups.keySet().stream()
                .<IntSupplier>map(groupId -> () -> writeGroup(groupId))
                .toList();
    }

    private int writeGroup(String groupId) {
        Group group = groups.get(groupId);
        return group == null ? 0 : group.writeState(recordWriter);
    }

    void applyCommit(GroupRecord.OffsetsCommitted record) {
        obtainGroup(record.groupId()).applyCommit(record);
        record.offsets()
                .forEach(offset -> committedTopicIds.add(offset.partitionId().topicId()));
    }

    void applyImport(GroupRecord.OffsetsImported record) {
        obtainGroup(record.groupId()).applyImport(record);
        record.offsets()
                .forEach(offset -> importedTopicIds.add(offset.partitionId().topicId()));
    }

    /** Returns a membership that is not part of this table yet. */
    ClassicGroup createClassicGroup(String groupId) {
        return classicGroupFactory.apply(groupId);
    }

    ConsumerGroup createConsumerGroup(String groupId) {
        return consumerGroupFactory.apply(groupId);
    }

    /** Throws unless the group exists or the budget allows another one. */
    void checkGroupCapacity(String groupId) {
        if (!groups.containsKey(groupId)) {
            budget.checkCapacity(
                    groupId,
                    StateBudget.Growth.EMPTY_GROUP,
                    Group.estimateEmptyBytes(groupId),
                    Errors.GROUP_MAX_SIZE_REACHED);
        }
    }

    @Nullable
    Group findGroup(String groupId) {
        return groups.get(groupId);
    }

    @Nullable
    Membership findMembership(String groupId) {
        Group group = groups.get(groupId);
        return group == null ? null : group.getMembership();
    }

    Group requireGroup(String groupId) {
        Group group = groups.get(groupId);
        if (group == null) {
            throw new RequestException(Errors.GROUP_ID_NOT_FOUND, "groupId=%s does not exist".formatted(groupId));
        }
        return group;
    }

    /** Returns the group, or a new one without members. */
    Group obtainGroup(String groupId) {
        return groups.computeIfAbsent(groupId, _ -> new Group(groupId, budget, createClassicGroup(groupId)));
    }

    void deleteGroup(String groupId) {
        discardGroup(groupId);
        recordWriter.accept(new GroupRecord.GroupDeleted(groupId));
    }

    private void discardGroup(String groupId) {
        Group group = groups.remove(groupId);
        if (group != null) {
            group.close();
        }
    }

    private ClassicGroup obtainClassicGroup(String groupId) {
        return obtainMembership(groupId, ClassicGroup.class, classicGroupFactory);
    }

    private ConsumerGroup obtainConsumerGroup(String groupId) {
        return obtainMembership(groupId, ConsumerGroup.class, consumerGroupFactory);
    }

    private <M extends Membership> M obtainMembership(String groupId, Class<M> type, Function<String, M> factory) {
        Group group = obtainGroup(groupId);
        if (!type.isInstance(group.getMembership())) {
            group.replaceMembership(factory.apply(groupId));
        }
        return type.cast(group.getMembership());
    }
}
