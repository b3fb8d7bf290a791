package io.tierlog.server.operator;

import io.tierlog.common.Endpoint;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The assignments of a cluster with what is needed to plan and to follow replica moves. */
public record PlacementDescription(List<BrokerPlacement> brokers, List<PartitionPlacement> partitions) {
    private static final long MAX_WINDOW_MS = Duration.ofHours(1).toMillis();
    private static final long MIN_WINDOW_MS = Duration.ofSeconds(10).toMillis();

    /** The default {@code segment.ms}: a partition without an uploaded segment has been written for at most this long. */
    private static final long INITIAL_WINDOW_MS = Duration.ofMinutes(15).toMillis();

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
     * @param uploadedBytes the bytes uploaded in the last {@code windowMs}, which begin at the commit of a segment
     */
    public record PartitionPlacement(
            String topic,
            PartitionId partitionId,
            boolean internal,
            List<Integer> originalReplicas,
            List<Integer> targetReplicas,
            boolean reassigning,
            int writableLeaderId,
            long uploadedBytes,
            long windowMs) {}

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
        long uploadedBytes = 0;
        long windowMs = INITIAL_WINDOW_MS;
        long laterSegmentBytes = 0;
        for (RemoteSegment segment : partition.remoteLog().segments().reversed()) {
            // The records of the segment whose commit begins the window were written before the window.
            uploadedBytes += laterSegmentBytes;
            laterSegmentBytes = segment.sizeBytes();
            windowMs = Math.max(MIN_WINDOW_MS, image.clusterTimeMs() - segment.commitTimeMs());
            if (windowMs >= MAX_WINDOW_MS) {
                break;
            }
        }
        Topic topic = Objects.requireNonNull(image.getTopic(partitionId.topicId()));
        PartitionState state = partition.state();
        return new PartitionPlacement(
                topic.name(),
                partitionId,
                topic.getPolicy().internal(),
                state.replicas().stream()
                        .filter(id -> !state.addingReplicas().contains(id))
                        .toList(),
                state.replicas().stream()
                        .filter(id -> !state.removingReplicas().contains(id))
                        .toList(),
                state.isReassigning(),
                state.hasWritableLeader() ? state.leaderId() : PartitionState.NO_LEADER,
                uploadedBytes,
                windowMs);
    }
}
