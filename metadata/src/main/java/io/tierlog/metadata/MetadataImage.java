package io.tierlog.metadata;

import io.tierlog.common.PartitionId;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * The immutable state that the metadata log builds up to {@code position}. Any thread may read it. An unchanged map,
 * topic or partition keeps its object identity from one image to the next, so readers find changes by comparing references.
 *
 * @param generation increases with each restore from the bucket
 * @param clusterTimeMs the time by which retention measures age; it never decreases
 */
public record MetadataImage(
        UUID clusterId,
        int generation,
        MetadataPosition position,
        long clusterTimeMs,
        TreePMap<Integer, BrokerRegistration> brokers,
        TreePMap<UUID, Topic> topics,
        TreePMap<String, UUID> topicIdsByName) {

    public @Nullable BrokerRegistration getBroker(int brokerId) {
        return brokers.get(brokerId);
    }

    public @Nullable Topic getTopic(UUID topicId) {
        return topics.get(topicId);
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
