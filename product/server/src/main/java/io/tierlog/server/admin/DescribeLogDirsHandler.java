package io.tierlog.server.admin;

import io.tierlog.broker.ReplicaStatus;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
import io.tierlog.server.api.ApiHandler;
import io.tierlog.server.api.BrokerServices;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ShardServices;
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
    private final ShardServices services;

    public DescribeLogDirsHandler(ShardServices services) {
        this.services = services;
    }

    @Override
    public CompletableFuture<DescribeLogDirsResponseData> handleRequest(
            RequestContext context, DescribeLogDirsRequest request) {
        PartitionFilter filter =
                PartitionFilter.create(request.data().topics(), topic -> topic.topic(), topic -> topic.partitions());
        BrokerServices broker = services.getBroker();
        return services.refreshImage()
                .thenCompose(image -> services.getLogService()
                        .describeReplicas()
                        .thenCombine(
                                broker.measureDiskSpace(),
                                (replicas, space) -> new DescribeLogDirsResponseData()
                                        .setResults(List.of(new DescribeLogDirsResponseData.DescribeLogDirsResult()
                                                .setLogDir(broker.config()
                                                        .dataDirectory()
                                                        .toString())
                                                .setTotalBytes(space.totalBytes())
                                                .setUsableBytes(space.usableBytes())
                                                .setTopics(groupReplicas(image, replicas, filter))))));
    }

    private static List<DescribeLogDirsTopic> groupReplicas(
            MetadataImage image, List<ReplicaStatus> replicas, PartitionFilter filter) {
        SortedMap<String, DescribeLogDirsTopic> topics = new TreeMap<>();
        for (ReplicaStatus replica : replicas) {
            Topic topic = image.getTopic(replica.partitionId().topicId());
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
