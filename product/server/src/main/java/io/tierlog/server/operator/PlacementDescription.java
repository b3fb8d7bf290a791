package io.tierlog.server.operator;

import io.tierlog.common.Endpoint;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The assignments of a cluster with what is needed to plan and to follow replica moves. */
public record PlacementDescription(List<BrokerPlacement> brokers, List<PartitionPlacement> partitions) {
    /** One broker; {@code address} is its Kafka listener. */
    public record BrokerPlacement(
            int brokerId,
            Endpoint address,
            @Nullable String rack,
            int shardCount,
            BrokerRegistration.Status status,
            boolean drained) {}

    /**
     * One partition.
     *
     * @param internal a new replica copies the whole log, and not only what is not yet uploaded
     * @param originalReplicas the replicas before the reassignment in progress
     * @param targetReplicas the replicas after it; equal to {@code originalReplicas} if there is none
     * @param writableLeaderId -1 if there is no leader from which a new replica can copy
     */
    public record PartitionPlacement(
            String topic,
            PartitionId partitionId,
            boolean internal,
            List<Integer> originalReplicas,
            List<Integer> targetReplicas,
            boolean reassigning,
            int writableLeaderId) {}

    static PlacementDescription describeImage(MetadataImage image) {
        List<PartitionPlacement> partitions = new ArrayList<>();
        image.forEachPartition(
                (partitionId, partition) -> partitions.add(describePartition(image, partitionId, partition)));
        return new PlacementDescription(
                image.brokers().values().stream()
                        .map(broker -> new BrokerPlacement(
                                broker.brokerId(),
                                broker.clientAddress(),
                                broker.rack(),
                                broker.shardCount(),
                                broker.status(),
                                broker.drained()))
                        .toList(),
                partitions);
    }

    private static PartitionPlacement describePartition(
            MetadataImage image, PartitionId partitionId, Partition partition) {
        Topic topic = Objects.requireNonNull(image.getTopic(partitionId.topicId()));
        PartitionState state = partition.state();
        return new PartitionPlacement(
                topic.name(),
                partitionId,
                topic.getPolicy().internal(),
                state.getOriginalReplicas(),
                state.getTargetReplicas(),
                state.isReassigning(),
                state.hasWritableLeader() ? state.leaderId() : PartitionState.NO_LEADER);
    }
}
