package io.tierlog.server.cluster;

import io.tierlog.common.KeyedEntries;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.access.Permissions;
import io.tierlog.server.api.ApiHandler;
import io.tierlog.server.api.ImageQueries;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ShardMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData.DescribeTopicPartitionsResponsePartition;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData.DescribeTopicPartitionsResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeTopicPartitionsRequest;
import org.jspecify.annotations.Nullable;

/** Answers DescribeTopicPartitions, in pages that are ordered by topic name and partition index. */
public final class DescribeTopicPartitionsHandler implements ApiHandler<DescribeTopicPartitionsRequest> {
    private static final int MAX_PAGE_PARTITIONS = 2000;

    private final ShardMetadata metadata;

    public DescribeTopicPartitionsHandler(ShardMetadata metadata) {
        this.metadata = metadata;
    }

    @Override
    public CompletableFuture<DescribeTopicPartitionsResponseData> handleRequest(
            RequestContext context, DescribeTopicPartitionsRequest request) {
        return metadata.refreshImage()
                .thenApply(image -> describePage(context.getPermissions(), image, request.data()));
    }

    private static DescribeTopicPartitionsResponseData describePage(
            Permissions permissions, MetadataImage image, DescribeTopicPartitionsRequestData request) {
        NavigableSet<String> names = request.topics().isEmpty()
                ? image.topicIdsByName().keySet().stream()
                        .filter(name -> permissions.allowsTopic(name, AclOperation.DESCRIBE))
                        .collect(Collectors.toCollection(TreeSet::new))
                : request.topics().stream().map(topic -> topic.name()).collect(Collectors.toCollection(TreeSet::new));
        DescribeTopicPartitionsRequestData.Cursor cursor = request.cursor();
        if (cursor != null
                && (cursor.partitionIndex() < 0
                        || (!request.topics().isEmpty() && !names.contains(cursor.topicName())))) {
            throw new RequestException(Errors.INVALID_REQUEST, "The cursor is outside the requested topics");
        }
        List<DescribeTopicPartitionsResponseTopic> results = new ArrayList<>();
        DescribeTopicPartitionsResponseData response = new DescribeTopicPartitionsResponseData()
                .setNextCursor(fillPage(permissions, image, request, names, results));
        KeyedEntries.addNamedEntries(
                response.topics(),
                results,
                DescribeTopicPartitionsResponseTopic::name,
                DescribeTopicPartitionsResponseTopic::setName);
        return response;
    }

    /** Adds the topics of one page to {@code results}, and returns the cursor of the next page, if there is one. */
    private static DescribeTopicPartitionsResponseData.@Nullable Cursor fillPage(
            Permissions permissions,
            MetadataImage image,
            DescribeTopicPartitionsRequestData request,
            NavigableSet<String> names,
            List<DescribeTopicPartitionsResponseTopic> results) {
        DescribeTopicPartitionsRequestData.Cursor cursor = request.cursor();
        int remainingCount = Math.clamp(request.responsePartitionLimit(), 1, MAX_PAGE_PARTITIONS);
        for (String name : cursor == null ? names : names.tailSet(cursor.topicName())) {
            int startIndex = cursor != null && name.equals(cursor.topicName()) ? cursor.partitionIndex() : 0;
            if (remainingCount == 0) {
                return createCursor(name, startIndex);
            }
            DescribeTopicPartitionsResponseTopic result = new DescribeTopicPartitionsResponseTopic().setName(name);
            results.add(result);
            if (!permissions.authorizeTopic(name, AclOperation.DESCRIBE)) {
                result.setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
                continue;
            }
            Topic topic = image.getTopic(name);
            if (topic == null) {
                result.setErrorCode(
                        MetadataHandler.selectUnknownTopicError(name).code());
                continue;
            }
            result.setTopicId(ImageQueries.convertToKafkaId(topic.getClientTopicId()))
                    .setIsInternal(topic.getPolicy().internal())
                    .setTopicAuthorizedOperations(AuthorizedOperations.describeTopic(permissions, name));
            for (int index = startIndex; index < topic.partitions().size(); index++, remainingCount--) {
                if (remainingCount == 0) {
                    return createCursor(name, index);
                }
                result.partitions()
                        .add(describePartition(
                                image, index, topic.partitions().get(index).state()));
            }
        }
        return null;
    }

    private static DescribeTopicPartitionsResponsePartition describePartition(
            MetadataImage image, int index, PartitionState state) {
        return new DescribeTopicPartitionsResponsePartition()
                .setPartitionIndex(index)
                .setLeaderId(ImageQueries.getListedLeaderId(image, state))
                .setLeaderEpoch(state.leaderEpoch())
                .setReplicaNodes(state.replicas())
                .setIsrNodes(state.isr())
                .setEligibleLeaderReplicas(state.eligibleReplicas())
                .setLastKnownElr(List.of())
                .setOfflineReplicas(ImageQueries.getOfflineReplicas(image, state));
    }

    private static DescribeTopicPartitionsResponseData.Cursor createCursor(String topicName, int index) {
        return new DescribeTopicPartitionsResponseData.Cursor()
                .setTopicName(topicName)
                .setPartitionIndex(index);
    }
}
