package io.tierlog.metadata;

import io.tierlog.common.PartitionId;
import io.tierlog.common.format.AddedField;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * The brokers, topics and partition states of the image at {@code index} of {@code generation}. A broker stores it
 * beside its logs, so that a restore from an older snapshot can locate the records.
 *
 * @param unconfirmedOrigins the partitions that have their replicas from an earlier generation
 */
public record AssignmentSnapshot(
        UUID clusterId,
        int generation,
        long index,
        List<BrokerRegistration> brokers,
        List<TopicAssignment> topics,
        @AddedField List<AssignmentOrigin> unconfirmedOrigins) {
    /**
     * One topic with its partitions in index order.
     *
     * @param deletedEndOffsets for each partition, the end of the deleted records that its chain has passed, uploaded or not
     * @param firstOffsets each partition's {@link RemoteLog#firstOffset}
     */
    public record TopicAssignment(
            UUID topicId,
            String name,
            TopicConfig config,
            List<PartitionState> partitions,
            List<Long> deletedEndOffsets,
            @AddedField List<Long> firstOffsets) {}

    public static AssignmentSnapshot fromImage(MetadataImage image) {
        return new AssignmentSnapshot(
                image.clusterId(),
                image.generation(),
                image.position().index(),
                List.copyOf(image.brokers().values()),
                image.topics().values().stream()
                        .map(topic -> new TopicAssignment(
                                topic.topicId(),
                                topic.name(),
                                topic.config(),
                                topic.partitions().stream()
                                        .map(Partition::state)
                                        .toList(),
                                topic.partitions().stream()
                                        .map(Partition::remoteLog)
                                        .map(log -> Math.min(log.getObsoleteEndOffset(), log.endOffset()))
                                        .toList(),
                                topic.partitions().stream()
                                        .map(partition -> partition.remoteLog().firstOffset())
                                        .toList()))
                        .toList(),
                AssignmentOrigin.listUnconfirmedOrigins(image));
    }

    /** Returns the number of topics and partitions. */
    public int countEntries() {
        return topics.stream().mapToInt(topic -> 1 + topic.partitions().size()).sum();
    }

    AssignmentSnapshot withTopics(List<TopicAssignment> newTopics) {
        return new AssignmentSnapshot(clusterId, generation, index, brokers, newTopics, unconfirmedOrigins);
    }

    /** Returns the replicas of each partition that has one on {@code brokerId}. */
    public Map<PartitionId, List<Integer>> findPartitions(int brokerId) {
        Map<PartitionId, List<Integer>> partitions = new HashMap<>();
        for (TopicAssignment topic : topics) {
            for (int partitionIndex = 0; partitionIndex < topic.partitions().size(); partitionIndex++) {
                List<Integer> replicas = topic.partitions().get(partitionIndex).replicas();
                if (replicas.contains(brokerId)) {
                    partitions.put(new PartitionId(topic.topicId(), partitionIndex), replicas);
                }
            }
        }
        return partitions;
    }

    /** Returns whether {@code image} was restored from metadata that is older than this snapshot. */
    public boolean isMissingFrom(MetadataImage image) {
        RestoreState restore = image.restoreState();
        return restore != null
                && clusterId.equals(image.clusterId())
                && generation < image.generation()
                && !restore.hasAssignments(generation, index);
    }
}
