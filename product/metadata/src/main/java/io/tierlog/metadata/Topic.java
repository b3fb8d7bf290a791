package io.tierlog.metadata;

import io.tierlog.common.format.AddedField;
import io.tierlog.common.format.Feature;
import io.tierlog.common.format.RequiresFeature;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One topic and its partitions, in index order. A deleted topic keeps its replicas and its remote chains until it is purged,
 * but no client may see it.
 *
 * @param name a {@link DeletedTopicName} while the topic is deleted
 * @param purgeTimeMs the cluster time from which the deleted topic may be removed, or {@link #NOT_DELETED}
 * @param previousRetention null unless a lowered retention can be undone
 * @param minExpiryTimeMs the cluster time until which an undelete of the topic has suspended {@code retention.ms}, or 0. A
 *     deletion raises it to the time of the deletion
 * @param rename null unless the topic was undeleted under another name
 * @param link null unless a link has created the topic; a rename or the deletion of the link ends that relation
 * @param remoteAckSwitchOffCount how often {@code remote.ack.enable} has changed from true to false
 */
public record Topic(
        UUID topicId,
        String name,
        TopicConfig config,
        List<Partition> partitions,
        @AddedField long purgeTimeMs,
        @AddedField @Nullable PreviousRetention previousRetention,
        @AddedField List<Hold> holds,
        @AddedField long minExpiryTimeMs,
        @AddedField @Nullable TopicRename rename,
        @AddedField int remoteAckSwitchOffCount,
        @RequiresFeature(Feature.LINKS) @Nullable TopicLink link) {
    public static final long NOT_DELETED = 0;
    /** The topic that holds consumer groups and their committed offsets. */
    public static final String OFFSETS_TOPIC_NAME = "__consumer_offsets";

    /** The replicas that each partition of the offsets topic gets, as soon as the cluster has that many brokers. */
    public static final int OFFSETS_REPLICATION_FACTOR = 3;

    public Topic {
        partitions = PartitionList.copyOf(partitions);
    }

    /** Creates a topic without a pending deletion and without holds. */
    public Topic(UUID topicId, String name, TopicConfig config, List<Partition> partitions) {
        this(topicId, name, config, partitions, NOT_DELETED, null, List.of(), 0, null, 0, null);
    }

    public Topic withPartitions(List<Partition> newPartitions) {
        return new Topic(
                topicId,
                name,
                config,
                newPartitions,
                purgeTimeMs,
                previousRetention,
                holds,
                minExpiryTimeMs,
                rename,
                remoteAckSwitchOffCount,
                link);
    }

    Topic withSettings(String newName, TopicConfig newConfig) {
        return new Topic(
                topicId,
                newName,
                newConfig,
                partitions,
                purgeTimeMs,
                previousRetention,
                holds,
                minExpiryTimeMs,
                rename,
                remoteAckSwitchOffCount + (config.remoteAckEnabled() && !newConfig.remoteAckEnabled() ? 1 : 0),
                link);
    }

    Topic withVisibility(String newName, long newPurgeTimeMs) {
        return new Topic(
                topicId,
                newName,
                config,
                partitions,
                newPurgeTimeMs,
                previousRetention,
                holds,
                minExpiryTimeMs,
                rename,
                remoteAckSwitchOffCount,
                link);
    }

    Topic withPreviousRetention(@Nullable PreviousRetention retention) {
        return new Topic(
                topicId,
                name,
                config,
                partitions,
                purgeTimeMs,
                retention,
                holds,
                minExpiryTimeMs,
                rename,
                remoteAckSwitchOffCount,
                link);
    }

    Topic withHolds(List<Hold> newHolds) {
        return new Topic(
                topicId,
                name,
                config,
                partitions,
                purgeTimeMs,
                previousRetention,
                newHolds,
                minExpiryTimeMs,
                rename,
                remoteAckSwitchOffCount,
                link);
    }

    Topic withMinExpiryTimeMs(long timeMs) {
        return new Topic(
                topicId,
                name,
                config,
                partitions,
                purgeTimeMs,
                previousRetention,
                holds,
                timeMs,
                rename,
                remoteAckSwitchOffCount,
                link);
    }

    /** Returns {@link #minExpiryTimeMs} as it would be with {@code newConfig}: a lowered {@code retention.ms} applies at once. */
    public long getMinExpiryTimeMs(TopicConfig newConfig) {
        RetentionLimits limits = RetentionLimits.fromConfig(config);
        RetentionLimits highest =
                previousRetention == null ? limits : limits.computeMaximum(previousRetention.limits());
        return new RetentionLimits(newConfig.retentionMs(), -1).isLowerThan(highest) ? 0 : minExpiryTimeMs;
    }

    Topic withRename(TopicRename newRename) {
        return new Topic(
                topicId,
                name,
                config,
                partitions,
                purgeTimeMs,
                previousRetention,
                holds,
                minExpiryTimeMs,
                newRename,
                remoteAckSwitchOffCount,
                null);
    }

    Topic withLink(@Nullable TopicLink newLink) {
        return new Topic(
                topicId,
                name,
                config,
                partitions,
                purgeTimeMs,
                previousRetention,
                holds,
                minExpiryTimeMs,
                rename,
                remoteAckSwitchOffCount,
                newLink);
    }

    public boolean hasLink(String linkName) {
        return link != null && link.linkName().equals(linkName);
    }

    /** Returns whether a link's source determines every offset. The topic then skips none, and only the link appends. */
    public boolean followsSource() {
        return link != null && link.state() == TopicLink.State.FOLLOWING;
    }

    public int getRenameCount() {
        return rename == null ? 0 : rename.renameCount();
    }

    /** Returns the id in the Kafka protocol. Each rename increments it, because clients fail if one id has two names. */
    public UUID getClientTopicId() {
        return new UUID(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits() + getRenameCount());
    }

    public boolean isDeleted() {
        return purgeTimeMs != NOT_DELETED;
    }

    /** Returns the name that clients use, or used before the deletion. ACLs refer to it. */
    public String getOriginalName() {
        return DeletedTopicName.getOriginalName(name);
    }

    /** Returns whether an undelete or a purge would change anything. It visits every partition. */
    public boolean hasPendingDeletion() {
        return isDeleted()
                || previousRetention != null
                || partitions.stream()
                        .anyMatch(partition ->
                                !partition.remoteLog().hiddenRanges().isEmpty());
    }

    public @Nullable Hold findHold(String holdName) {
        return holds.stream()
                .filter(hold -> hold.name().equals(holdName))
                .findFirst()
                .orElse(null);
    }

    /** Returns the first held offset of a partition, or {@link Long#MAX_VALUE}. */
    public long findHoldOffset(int partitionIndex) {
        long offset = link == null ? Long.MAX_VALUE : link.findHoldOffset(partitionIndex);
        for (Hold hold : holds) {
            offset = Math.min(offset, hold.getStartOffset(partitionIndex));
        }
        return offset;
    }

    /** Returns the offset from which a hold or a possible undelete needs a partition's records, or {@link Long#MAX_VALUE}. */
    public long computeRemovableEndOffset(int partitionIndex) {
        RemoteLog log = partitions.get(partitionIndex).remoteLog();
        return Math.min(
                findHoldOffset(partitionIndex),
                isDeleted() || !log.hiddenRanges().isEmpty() ? log.getRetainedStartOffset() : Long.MAX_VALUE);
    }

    /** Returns whether {@code other} has the same settings, visibility, holds and link, which every replica applies. */
    @SuppressWarnings("ReferenceEquality") // Unchanged parts of an image keep their identity.
    public boolean hasSameSettings(Topic other) {
        return config == other.config && purgeTimeMs == other.purgeTimeMs && holds == other.holds && link == other.link;
    }

    /** Returns the indexes of the partitions that were replaced or added since {@code previousPartitions}. */
    public List<Integer> listChangedIndexes(List<Partition> previousPartitions) {
        return PartitionList.copyOf(partitions).listChangedIndexes(previousPartitions);
    }

    public TopicPolicy getPolicy() {
        return TopicPolicy.selectPolicy(name);
    }

    /** Returns the replication factor of the first partition, which new partitions get too. */
    public int getReplicationFactor() {
        return partitions.getFirst().state().getReplicationFactor();
    }

    /** Returns every setting with its value, in the order of the names. */
    public List<SettingDescription> describeSettings() {
        return config.describeSettings(getReplicationFactor());
    }

    /** Returns whether the bucket limits what consumers may read; see {@link ReadAhead}. Coordinators read every committed record. */
    public boolean readsAheadOfBucket() {
        return config.remoteAckEnabled() && !getPolicy().internal();
    }
}
