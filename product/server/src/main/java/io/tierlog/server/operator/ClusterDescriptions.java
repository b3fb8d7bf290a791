package io.tierlog.server.operator;

import io.tierlog.broker.control.ControllerStatus;
import io.tierlog.common.io.Worker;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.wire.ReaderRegistration;
import io.tierlog.server.api.ShardMetadata;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Converts a metadata image into the operator API's description. */
public final class ClusterDescriptions {
    private ClusterDescriptions() {}

    /** Describes the image of {@code metadata} on {@code worker}, after an attempt to confirm it. Called on the shard. */
    public static CompletableFuture<ClusterDescription> describeCluster(
            ShardMetadata metadata,
            Supplier<CompletableFuture<List<ControllerStatus>>> controllerStatuses,
            Supplier<List<ReaderRegistration>> readers,
            Worker worker) {
        return metadata.confirmImage().handle((_, failure) -> failure == null).thenCompose(confirmed -> {
            MetadataImage image = metadata.getImage();
            return controllerStatuses
                    .get()
                    .thenCompose(controllers -> worker.submit(
                            () -> describeImage(image, metadata.getBrokerId(), confirmed, controllers, readers.get())));
        });
    }

    static ClusterDescription describeImage(
            MetadataImage image,
            int answeringBrokerId,
            boolean controllerReachable,
            List<ControllerStatus> controllers,
            List<ReaderRegistration> readers) {
        return new ClusterDescription(
                image.clusterId(),
                image.generation(),
                image.clusterTimeMs(),
                image.deletionQueue().enabled()
                        ? 0
                        : image.deletionQueue().deletions().size(),
                answeringBrokerId,
                controllerReachable,
                controllers,
                image.brokers().values().stream()
                        .map(broker -> new ClusterDescription.BrokerEntry(
                                broker.brokerId(),
                                broker.clientAddress(),
                                broker.rack(),
                                broker.status(),
                                broker.demotionCause(),
                                broker.awaitsRegistration()))
                        .toList(),
                image.topics().values().stream()
                        .sorted(Comparator.comparing(Topic::name))
                        .map(topic -> describeTopic(topic, image.clusterTimeMs()))
                        .toList(),
                readers);
    }

    private static ClusterDescription.TopicEntry describeTopic(Topic topic, long clusterTimeMs) {
        return new ClusterDescription.TopicEntry(
                topic.name(),
                topic.topicId(),
                topic.getPolicy().internal(),
                IntStream.range(0, topic.partitions().size())
                        .mapToObj(index ->
                                describePartition(index, topic.partitions().get(index)))
                        .toList(),
                PendingDeletionSummary.summarizeTopic(topic, clusterTimeMs));
    }

    private static ClusterDescription.PartitionEntry describePartition(int index, Partition partition) {
        PartitionState state = partition.state();
        RemoteLog remoteLog = partition.remoteLog();

        return new ClusterDescription.PartitionEntry(
                index,
                state.leaderId(),
                state.leaderEpoch(),
                state.replicas(),
                state.isr(),
                state.eligibleReplicas(),
                state.addingReplicas(),
                state.removingReplicas(),
                state.minIsrSize(),
                state.readOnly(),
                remoteLog.logStartOffset(),
                remoteLog.endOffset(),
                computeRemoteBytes(remoteLog),
                remoteLog.listLostRanges(),
                remoteLog.damagedRanges(),
                state.findUnreadableTail(),
                state.getSkipTarget());
    }

    /** Returns the size of the uploaded batches as produced. */
    public static long computeRemoteBytes(RemoteLog remoteLog) {
        return remoteLog.pages().stream()
                        .mapToLong(page -> page.sizeBytes() - page.expiredBytes())
                        .sum()
                + remoteLog.segments().stream()
                        .mapToLong(RemoteSegment::sizeBytes)
                        .sum();
    }
}
