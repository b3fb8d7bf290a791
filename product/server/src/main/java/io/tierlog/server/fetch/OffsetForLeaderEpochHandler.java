package io.tierlog.server.fetch;

import io.tierlog.broker.fetch.ReadService;
import io.tierlog.common.KeyedEntries;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.access.Permissions;
import io.tierlog.server.api.ApiHandler;
import io.tierlog.server.api.ImageQueries;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ResponseCollector;
import io.tierlog.server.api.ShardMetadata;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;

/** Answers OffsetForLeaderEpoch, with which consumers validate their position after a leader change. */
public final class OffsetForLeaderEpochHandler implements ApiHandler<OffsetsForLeaderEpochRequest> {
    private final ShardMetadata metadata;
    private final ReadService readService;

    public OffsetForLeaderEpochHandler(ShardMetadata metadata, ReadService readService) {
        this.metadata = metadata;
        this.readService = readService;
    }

    @Override
    public CompletableFuture<OffsetForLeaderEpochResponseData> handleRequest(
            RequestContext context, OffsetsForLeaderEpochRequest request) {
        Collection<OffsetForLeaderTopic> topics = request.data().topics();
        return metadata.refreshImageUnless(
                        image -> ImageQueries.hasTopics(image, topics.stream().map(OffsetForLeaderTopic::topic)))
                .thenCompose(image -> findEpochEnds(context.getPermissions(), image, topics));
    }

    private CompletableFuture<OffsetForLeaderEpochResponseData> findEpochEnds(
            Permissions permissions, MetadataImage image, Collection<OffsetForLeaderTopic> topics) {
        OffsetForLeaderEpochResponseData response = new OffsetForLeaderEpochResponseData();
        ResponseCollector collector = new ResponseCollector(metadata.getEventLoop());
        List<OffsetForLeaderTopicResult> topicResults = new ArrayList<>();
        for (OffsetForLeaderTopic topic : topics) {
            OffsetForLeaderTopicResult topicResult = new OffsetForLeaderTopicResult().setTopic(topic.topic());
            topicResults.add(topicResult);
            for (OffsetForLeaderPartition partition : topic.partitions()) {
                EpochEndOffset result = new EpochEndOffset().setPartition(partition.partition());
                topicResult.partitions().add(result);
                collector.addOperation(
                        () -> {
                            permissions.requireTopic(topic.topic(), AclOperation.DESCRIBE);
                            return readService.findEpochEnd(
                                    ImageQueries.requirePartition(image, topic.topic(), partition.partition()),
                                    partition.currentLeaderEpoch(),
                                    partition.leaderEpoch());
                        },
                        position -> result.setLeaderEpoch(position.epoch()).setEndOffset(position.endOffset()),
                        (code, _) -> result.setErrorCode(code));
            }
        }
        KeyedEntries.addNamedEntries(
                response.topics(),
                topicResults,
                OffsetForLeaderTopicResult::topic,
                OffsetForLeaderTopicResult::setTopic);
        return collector.completeWith(response);
    }
}
