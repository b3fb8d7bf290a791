package io.tierlog.metadata;

import io.tierlog.common.LogPosition;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.FeatureLevels;
import io.tierlog.metadata.access.AccessControl;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * The immutable state that the metadata log builds up to {@code position}. Any thread may read it. An unchanged map,
 * topic or partition keeps its object identity from one image to the next, so readers find changes by comparing references.
 *
 * @param bucketId names the marker object that identifies the cluster's bucket; null until this generation has one
 * @param featureLevel the version of the formats that nodes may write; see {@link FeatureLevels}
 * @param releases of the voters, the registered brokers and the running readers
 * @param generation increases with each restore from the bucket
 * @param clusterTimeMs the time by which retention measures age; it never decreases
 * @param retiredNames the former names of purged and renamed topics
 * @param unpublishedGaps the partitions that stay read-only until a snapshot with their newest gap is in the bucket
 * @param committedLogs what the leaders have reported. It is not part of {@link Partition}, whose changes reach every replica
 * @param restoreState null unless this generation began with a restore
 * @param firstTrackedProducerId the lowest producer id that was allocated after the last topic deletion or restore. A
 *     producer below it may continue its sequence in a log that has no state for it
 * @param remoteAckDefault the value of {@code remote.ack.enable} for the topics that do not set it
 */
public record MetadataImage(
        UUID clusterId,
        @Nullable UUID bucketId,
        int featureLevel,
        List<NodeRelease> releases,
        int generation,
        MetadataPosition position,
        long clusterTimeMs,
        TreePMap<Integer, BrokerRegistration> brokers,
        TreePMap<UUID, Topic> topics,
        TreePMap<String, UUID> topicIdsByName,
        TreePMap<String, RetiredName> retiredNames,
        long nextProducerId,
        long firstTrackedProducerId,
        boolean remoteAckDefault,
        DeletionQueue deletionQueue,
        TreePMap<PartitionId, UnpublishedGap> unpublishedGaps,
        AccessControl accessControl,
        TreePMap<PartitionId, CommittedLog> committedLogs,
        @Nullable RestoreState restoreState,
        TailStreams tail,
        AuditLog auditLog,
        TreePMap<String, Link> links) {

    /** The state before the first entry. */
    public static final MetadataImage EMPTY = new ImageComponents().buildImage();

    /** Offsets that recovery skipped, and the index of the entry that recorded them. */
    public record UnpublishedGap(OffsetRange offsets, long index) {}

    /** Returns the image after the entry at {@code entryPosition}. The cost depends on the records, not on the image. */
    public MetadataImage applyEntry(MetadataPosition entryPosition, List<MetadataRecord> records) {
        return applyEntry(entryPosition, records, _ -> {});
    }

    /** Also passes the id of each topic that a record creates, changes or deletes to {@code topicListener}. */
    public MetadataImage applyEntry(
            MetadataPosition entryPosition, List<MetadataRecord> records, Consumer<UUID> topicListener) {
        ImageBuilder builder = new ImageBuilder(this, entryPosition, topicListener);
        records.forEach(builder::applyRecord);
        return builder.buildImage();
    }

    /** Returns this image with other nodes and partition states, as a reader presents it to clients. */
    public MetadataImage withPlacement(
            TreePMap<Integer, BrokerRegistration> newBrokers, TreePMap<UUID, Topic> newTopics) {
        return withChanges(copy -> {
            copy.brokers = newBrokers;
            copy.topics = newTopics;
        });
    }

    /** Returns a copy with the components that {@code change} assigns. */
    public MetadataImage withChanges(Consumer<ImageComponents> change) {
        ImageComponents copy = new ImageComponents(this);
        change.accept(copy);
        return copy.buildImage();
    }

    /** Throws a {@link RequestException} if no link has {@code name}. */
    public Link requireLink(String name) {
        Link link = links.get(name);
        if (link == null) {
            throw new RequestException(Errors.RESOURCE_NOT_FOUND, "The link '%s' does not exist".formatted(name));
        }
        return link;
    }

    public boolean isFormatted() {
        return !clusterId.equals(EMPTY.clusterId);
    }

    public boolean isBrokerActive(int brokerId) {
        BrokerRegistration broker = brokers.get(brokerId);
        return broker != null && broker.status() == BrokerRegistration.Status.ACTIVE;
    }

    /** Returns the brokers that may get new replicas: all that are not drained, in id order. */
    public List<BrokerRegistration> listAssignableBrokers() {
        return brokers.values().stream().filter(broker -> !broker.drained()).toList();
    }

    /** Visits every partition, in the order of the ids. */
    public void forEachPartition(BiConsumer<PartitionId, Partition> visitor) {
        for (Topic topic : topics.values()) {
            int index = 0;
            for (Partition partition : topic.partitions()) {
                visitor.accept(new PartitionId(topic.topicId(), index++), partition);
            }
        }
    }

    public CommittedLog getCommittedLog(PartitionId partitionId) {
        return committedLogs.getOrDefault(partitionId, CommittedLog.EMPTY);
    }

    public @Nullable BrokerRegistration getBroker(int brokerId) {
        return brokers.get(brokerId);
    }

    /** Returns the topics that clients may see, in the order of the ids. */
    public List<Topic> listVisibleTopics() {
        return topics.values().stream().filter(topic -> !topic.isDeleted()).toList();
    }

    /** Returns null for a deleted topic too. Whatever answers a client uses this method. */
    public @Nullable Topic getVisibleTopic(UUID topicId) {
        Topic topic = topics.get(topicId);
        return topic == null || topic.isDeleted() ? null : topic;
    }

    /** Returns the id of the topic whose {@link Topic#getClientTopicId} is or was {@code clientTopicId}, or else the argument. */
    public UUID resolveClientTopicId(UUID clientTopicId) {
        var entry = topics.floorEntry(clientTopicId);
        return entry != null && clientTopicId.compareTo(entry.getValue().getClientTopicId()) <= 0
                ? entry.getKey()
                : clientTopicId;
    }

    /** Returns the visible topic with this {@link Topic#getClientTopicId}. */
    public @Nullable Topic getTopicByClientId(UUID clientTopicId) {
        Topic topic = getVisibleTopic(resolveClientTopicId(clientTopicId));
        return topic != null && topic.getClientTopicId().equals(clientTopicId) ? topic : null;
    }

    /** Like {@link #getTopic(String)}, but it also resolves a {@link DeletedTopicName}, for operators. */
    public @Nullable Topic getVisibleOrDeletedTopic(String name) {
        DeletedTopicName deletedName = DeletedTopicName.parseName(name);
        Topic topic = deletedName == null ? getTopic(name) : topics.get(deletedName.topicId());
        return topic != null && topic.name().equals(name) ? topic : null;
    }

    /**
     * Returns whether tail objects may hold records of {@code topic} whose acknowledgement relies on them. The offsets topic holds
     * the commits and transaction decisions of the topics with {@code remote.ack.enable}.
     */
    public boolean hasRemoteAcknowledgements(Topic topic) {
        return topic.name().equals(Topic.OFFSETS_TOPIC_NAME)
                ? hasRemoteAcknowledgements()
                : topic.config().remoteAckEnabled() || tail.requiresSeals();
    }

    /** Returns whether that holds for any topic. */
    public boolean hasRemoteAcknowledgements() {
        return tail.requiresSeals()
                || topics.values().stream().anyMatch(topic -> topic.config().remoteAckEnabled());
    }

    /** Also returns a deleted topic that is not purged yet. {@link #topicIdsByName} has no such topic. */
    public @Nullable Topic getTopic(UUID topicId) {
        return topics.get(topicId);
    }

    /** Returns whether any topic has {@code remote.ack.enable} at present. */
    public boolean hasRemoteAckTopic() {
        return topics.values().stream().anyMatch(topic -> topic.config().remoteAckEnabled());
    }

    /** Returns the offset below which this image shows every record of the partition to be in the bucket. */
    public long findStoredEndOffset(PartitionId partitionId) {
        Partition partition = getPartition(partitionId);
        return Math.max(
                partition == null ? 0 : partition.remoteLog().endOffset(),
                tail.confirmedEnds()
                        .getOrDefault(partitionId, LogPosition.EMPTY)
                        .endOffset());
    }

    /** Returns whether a missing topic or partition cannot return. After a restore, a late broker may report it until deletion is enabled. */
    public boolean isAbsenceFinal(UUID topicId) {
        return deletionQueue.enabled()
                || (restoreState != null && restoreState.topicIds().contains(topicId) && !topics.containsKey(topicId));
    }

    /** Like the negation of {@link #isAbsenceFinal}, but also true after deletion is enabled, while a restored broker has not started. */
    public boolean mayRegainTopic(UUID topicId) {
        return !isAbsenceFinal(topicId)
                || (restoreState != null
                        && brokers.values().stream().anyMatch(BrokerRegistration::awaitsRegistration)
                        && !restoreState.topicIds().contains(topicId));
    }

    public @Nullable Topic getTopic(String name) {
        UUID topicId = topicIdsByName.get(name);
        return topicId == null ? null : topics.get(topicId);
    }

    public @Nullable Partition getPartition(PartitionId partitionId) {
        Topic topic = topics.get(partitionId.topicId());
        return topic == null
                        || partitionId.index() < 0
                        || partitionId.index() >= topic.partitions().size()
                ? null
                : topic.partitions().get(partitionId.index());
    }
}
