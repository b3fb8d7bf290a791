package io.tierlog.server.admin;

import io.tierlog.broker.LogService;
import io.tierlog.broker.ReplicaStatus;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
import io.tierlog.server.api.ApiHandler;
import io.tierlog.server.api.DiskUsage;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ShardMetadata;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsPartition;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsTopic;
import org.apache.kafka.common.requests.DescribeLogDirsRequest;

/** Answers DescribeLogDirs with the broker's one data directory. Sizes count local batches, those only in the WAL included. */
public final class DescribeLogDirsHandler implements ApiHandler<DescribeLogDirsRequest> {
    private final ShardMetadata metadata;
    private final LogService logService;
    private final DiskUsage diskUsage;

    public DescribeLogDirsHandler(ShardMetadata metadata, LogService logService, DiskUsage diskUsage) {
        this.metadata = metadata;
        this.logService = logService;
        this.diskUsage = diskUsage;
    }

    @Override
    public CompletableFuture<DescribeLogDirsResponseData> handleRequest(
            RequestContext context, DescribeLogDirsRequest request) {
        PartitionFilter filter =
                PartitionFilter.create(request.data().topics(), topic -> topic.topic(), topic -> topic.partitions());
        return metadata.refreshImage()
                .thenCompose(image -> logService
                        .describeReplicas()
                        .thenCombineAsync(
                                diskUsage.measureSpace(),
                                (replicas, space) -> new DescribeLogDirsResponseData()
                                        .setResults(List.of(new DescribeLogDirsResponseData.DescribeLogDirsResult()
                                                .setLogDir(diskUsage
                                                        .getDataDirectory()
                                                        .toString())
                                                .setTotalBytes(space.totalBytes())
                                                .setUsableBytes(space.usableBytes())
                                                .setTopics(groupReplicas(image, replicas, filter)))),
                                context.loop()));
    }

    private static List<DescribeLogDirsTopic> groupReplicas(
            MetadataImage image, List<ReplicaStatus> replicas, PartitionFilter filter) {
        SortedMap<String, DescribeLogDirsTopic> topics = new TreeMap<>();
        for (ReplicaStatus replica : replicas) {
            Topic topic = image.getVisibleTopic(replica.partitionId().topicId());
            if (topic != null
                    && filter.includesPartition(
                            topic.name(), replica.partitionId().index())) {
                topics.computeIfAbsent(topic.name(), name -> new DescribeLogDirsTopic().setName(name))
                        .partitions()
                        .add(new DescribeLogDirsPartition()
                                .setPartitionIndex(replica.partitionId().index())
                                .setPartitionSize(replica.sizeBytes())
                                .setOffsetLag(Math.max(0, replica.highWatermark() - replica.endOffset())));
            }
        }
        return List.copyOf(topics.values());
    }
}
