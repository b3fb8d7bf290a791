package io.tierlog.metadata;

import java.util.List;
import java.util.UUID;

/** One topic and its partitions, in index order. */
public record Topic(UUID topicId, String name, TopicConfig config, List<Partition> partitions) {
    /** The topic that holds consumer groups and their committed offsets. */
    public static final String OFFSETS_TOPIC_NAME = "__consumer_offsets";

    /** The replicas that each partition of the offsets topic gets, as soon as the cluster has that many brokers. */
    public static final int OFFSETS_REPLICATION_FACTOR = 3;

    public Topic {
        partitions = PartitionList.copyOf(partitions);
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
}
