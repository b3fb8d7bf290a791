package io.tierlog.server;

import io.tierlog.common.PartitionId;
import io.tierlog.common.io.Timer;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.Topic;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ShardMetadata;
import io.tierlog.server.fetch.FetchHandler;
import io.tierlog.server.fetch.ForwardedOffsetsHandler;
import io.tierlog.server.fetch.PositionCheck;
import io.tierlog.server.group.GroupForwarder;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * Asks the leaders about the positions of a reader's consumers that are above every offset in the metadata. Such a position may
 * belong to another topic that had the name before an undelete, and waiting there would skip records. Owned by one event loop.
 */
final class ReaderPositionCheck implements PositionCheck {
    /** The other partitions of the fetch wait this long for a frozen leader. */
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);

    /** The first version with a timeout. */
    private static final short LIST_OFFSETS_VERSION = 10;

    private final ShardMetadata clusterMetadata;
    private final GroupForwarder forwarder;

    ReaderPositionCheck(ShardMetadata clusterMetadata, GroupForwarder forwarder) {
        this.clusterMetadata = clusterMetadata;
        this.forwarder = forwarder;
    }

    @Override
    public CompletableFuture<Map<PartitionId, Long>> findEndOffsets(
            RequestContext context, FetchRequestData request, MetadataImage image) {
        MetadataImage clusterImage = clusterMetadata.getImage();
        Map<PartitionId, Long> endOffsets = new HashMap<>();
        Map<BrokerRegistration, Map<TopicPartition, PartitionId>> queriesByLeader = new LinkedHashMap<>();
        for (FetchTopic requestTopic : request.topics()) {
            Topic topic = FetchHandler.findTopic(image, requestTopic, FetchHandler.usesTopicIds(context));
            if (topic == null || !context.getPermissions().allowsTopic(topic.name(), AclOperation.READ)) {
                continue;
            }
            for (FetchPartition position : requestTopic.partitions()) {
                PartitionId partitionId = new PartitionId(topic.topicId(), position.partition());
                Partition partition = clusterImage.getPartition(partitionId);
                if (partition == null
                        || position.fetchOffset() <= partition.remoteLog().endOffset()
                        || position.fetchOffset()
                                <= clusterImage.getCommittedLog(partitionId).endOffset()) {
                    continue;
                }
                endOffsets.put(partitionId, UNKNOWN_END_OFFSET);
                BrokerRegistration leader = ReaderOffsetsHandler.findLeader(clusterImage, partition);
                // Below the minimum ISR size, the log can stay far above the high watermark.
                if (leader != null
                        && partition.state().isr().size() >= partition.state().minIsrSize()) {
                    queriesByLeader
                            .computeIfAbsent(leader, _ -> new LinkedHashMap<>())
                            .put(new TopicPartition(topic.name(), position.partition()), partitionId);
                }
            }
        }
        if (queriesByLeader.isEmpty()) {
            return CompletableFuture.completedFuture(endOffsets);
        }
        CompletableFuture<Void> responses = CompletableFuture.allOf(queriesByLeader.entrySet().stream()
                .map(entry -> queryLeader(entry.getKey(), context, entry.getValue(), endOffsets))
                .toArray(CompletableFuture<?>[]::new));
        Timer timer = context.loop().schedule(QUERY_TIMEOUT, () -> responses.complete(null));
        return responses.handle((_, _) -> {
            timer.cancel();
            return Map.copyOf(endOffsets);
        });
    }

    private CompletableFuture<?> queryLeader(
            BrokerRegistration leader,
            RequestContext context,
            Map<TopicPartition, PartitionId> partitionIds,
            Map<PartitionId, Long> endOffsets) {
        Map<TopicPartition, ListOffsetsPartition> targets = new LinkedHashMap<>();
        partitionIds
                .keySet()
                .forEach(partition -> targets.put(
                        partition,
                        new ListOffsetsPartition()
                                .setPartitionIndex(partition.partition())
                                .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP)));
        ListOffsetsRequest query = ListOffsetsRequest.Builder.forConsumer(false, IsolationLevel.READ_UNCOMMITTED)
                .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(targets))
                .setTimeoutMs((int) QUERY_TIMEOUT.toMillis())
                .build(LIST_OFFSETS_VERSION);
        query.data().setReplicaId(ForwardedOffsetsHandler.NO_UPLOAD_REPLICA_ID);
        RequestHeader header = new RequestHeader(
                ApiKeys.LIST_OFFSETS, LIST_OFFSETS_VERSION, context.header().clientId(), 0);
        RequestContext queryContext =
                new RequestContext(header, context.connection(), context.getPermissions(), context.loop(), () -> {});
        return ReaderOffsetsHandler.forwardQuery(forwarder, leader, queryContext, query)
                .thenAccept(response -> response.topics()
                        .forEach(topic -> topic.partitions().forEach(answer -> {
                            PartitionId partitionId =
                                    partitionIds.get(new TopicPartition(topic.name(), answer.partitionIndex()));
                            if (partitionId != null && answer.errorCode() == Errors.NONE.code()) {
                                endOffsets.put(partitionId, answer.offset());
                            }
                        })));
    }
}
