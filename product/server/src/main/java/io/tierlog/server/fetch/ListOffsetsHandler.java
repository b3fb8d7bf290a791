package io.tierlog.server.fetch;

import io.tierlog.broker.admin.ListedOffset;
import io.tierlog.broker.fetch.ReadService;
import io.tierlog.common.LogPosition;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.Link;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.access.Permissions;
import io.tierlog.server.api.ApiHandler;
import io.tierlog.server.api.Duplicates;
import io.tierlog.server.api.ImageQueries;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ResponseCollector;
import io.tierlog.server.api.ShardMetadata;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Answers ListOffsets. */
public final class ListOffsetsHandler implements ApiHandler<ListOffsetsRequest> {
    /** For requests that carry no timeout; below the clients' default request timeout. */
    private static final int DEFAULT_TIMEOUT_MS = 25_000;

    /** The first version that defines the timestamp constant {@code -1 - index}. */
    private static final List<Integer> FIRST_VERSIONS_OF_CONSTANTS = List.of(1, 1, 7, 8, 9, 11);

    private static final short FIRST_LEADER_EPOCH_VERSION = 4;
    private static final short FIRST_OFFSET_NOT_AVAILABLE_VERSION = 5;

    private final ShardMetadata metadata;
    private final ReadService readService;

    public ListOffsetsHandler(ShardMetadata metadata, ReadService readService) {
        this.metadata = metadata;
        this.readService = readService;
    }

    @Override
    public CompletableFuture<ListOffsetsResponseData> handleRequest(
            RequestContext context, ListOffsetsRequest request) {
        return metadata.refreshImageUnless(image ->
                        ImageQueries.hasTopics(image, request.topics().stream().map(ListOffsetsTopic::name)))
                .thenCompose(image -> listOffsets(context.getPermissions(), image, request));
    }

    private CompletableFuture<ListOffsetsResponseData> listOffsets(
            Permissions permissions, MetadataImage image, ListOffsetsRequest request) {
        short version = request.version();
        ListOffsetsResponseData response = new ListOffsetsResponseData();
        ResponseCollector collector = new ResponseCollector(metadata.getEventLoop());
        Map<String, Duplicates<Integer>> duplicatesByTopic = request.topics().stream()
                .collect(Collectors.groupingBy(
                        ListOffsetsTopic::name,
                        Collectors.collectingAndThen(Collectors.toList(), ListOffsetsHandler::findDuplicates)));
        for (ListOffsetsTopic topic : request.topics()) {
            Duplicates<Integer> duplicates = Objects.requireNonNull(duplicatesByTopic.get(topic.name()));
            ListOffsetsTopicResponse topicResponse = new ListOffsetsTopicResponse().setName(topic.name());
            response.topics().add(topicResponse);
            for (ListOffsetsPartition partition : topic.partitions()) {
                ListOffsetsPartitionResponse result =
                        new ListOffsetsPartitionResponse().setPartitionIndex(partition.partitionIndex());
                topicResponse.partitions().add(result);
                collector.addOperation(
                        () -> {
                            permissions.requireTopic(topic.name(), AclOperation.DESCRIBE);
                            duplicates.requireUnique(partition.partitionIndex());
                            return listOffset(image, request, topic.name(), partition);
                        },
                        listed -> result.setOffset(listed.offset())
                                .setTimestamp(listed.timestamp())
                                .setLeaderEpoch(
                                        version >= FIRST_LEADER_EPOCH_VERSION
                                                ? listed.leaderEpoch()
                                                : LogPosition.NO_EPOCH),
                        (code, _) -> result.setErrorCode(translateError(code, version)));
            }
        }
        return collector.completeWith(response);
    }

    private CompletableFuture<ListedOffset> listOffset(
            MetadataImage image, ListOffsetsRequest request, String topicName, ListOffsetsPartition partition) {
        long timestamp = partition.timestamp();
        if (timestamp < 0
                && timestamp != Link.STORED_END_TIMESTAMP
                && (timestamp < -FIRST_VERSIONS_OF_CONSTANTS.size()
                        || request.version() < FIRST_VERSIONS_OF_CONSTANTS.get((int) (-1 - timestamp)))) {
            throw new RequestException(
                    Errors.UNSUPPORTED_VERSION,
                    "timestamp=%d is not defined in version=%d".formatted(timestamp, request.version()));
        }
        return readService.listOffset(
                ImageQueries.requirePartition(image, topicName, partition.partitionIndex()),
                partition.currentLeaderEpoch(),
                timestamp,
                getIsolationLevel(request) == IsolationLevel.READ_COMMITTED,
                request.timeoutMs() > 0 ? request.timeoutMs() : DEFAULT_TIMEOUT_MS);
    }

    /** Unlike {@link ListOffsetsRequest#isolationLevel}, it accepts an unknown value. */
    public static IsolationLevel getIsolationLevel(ListOffsetsRequest request) {
        return request.data().isolationLevel() == IsolationLevel.READ_COMMITTED.id()
                ? IsolationLevel.READ_COMMITTED
                : IsolationLevel.READ_UNCOMMITTED;
    }

    /** {@link ListOffsetsRequest#duplicatePartitions} is empty for a large request. */
    private static Duplicates<Integer> findDuplicates(List<ListOffsetsTopic> entries) {
        return new Duplicates<>(entries.stream()
                .flatMap(entry -> entry.partitions().stream())
                .map(ListOffsetsPartition::partitionIndex));
    }

    /** Returns the equivalent of {@code errorCode} that {@code version} defines. */
    public static short translateError(short errorCode, short version) {
        return errorCode == Errors.OFFSET_NOT_AVAILABLE.code() && version < FIRST_OFFSET_NOT_AVAILABLE_VERSION
                ? Errors.LEADER_NOT_AVAILABLE.code()
                : errorCode;
    }
}
