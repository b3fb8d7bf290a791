package io.tierlog.server;

import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.Topic;
import io.tierlog.server.api.ApiHandler;
import io.tierlog.server.api.ImageQueries;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ShardMetadata;
import io.tierlog.server.fetch.ListOffsetsHandler;
import io.tierlog.server.group.GroupForwarder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/**
 * Answers ListOffsets on a reader. Answers that depend on records which are not uploaded come from the partition's leader,
 * because Spark and Sarama discard a position above the latest offset. Without a leader they get a retriable error. Owned by one event loop.
 */
final class ReaderOffsetsHandler implements ApiHandler<ListOffsetsRequest> {
    /** Below the time after which {@link GroupForwarder} closes its connection. */
    private static final int MAX_TIMEOUT_MS = 25_000;

    /** {@code result} starts with the answer for the uploaded records. */
    record Query(String topicName, PartitionId partitionId, long timestamp, ListOffsetsPartitionResponse result) {}

    private final ListOffsetsHandler uploadedOffsets;
    private final ShardMetadata clusterMetadata;
    private final GroupForwarder forwarder;

    ReaderOffsetsHandler(ListOffsetsHandler uploadedOffsets, ShardMetadata clusterMetadata, GroupForwarder forwarder) {
        this.uploadedOffsets = uploadedOffsets;
        this.clusterMetadata = clusterMetadata;
        this.forwarder = forwarder;
    }

    @Override
    public CompletableFuture<ListOffsetsResponseData> handleRequest(
            RequestContext context, ListOffsetsRequest request) {
        return uploadedOffsets
                .handleRequest(context, request)
                .thenComposeAsync(
                        response -> queryLeaders(context, request, response).thenApply(_ -> response),
                        clusterMetadata.getEventLoop());
    }

    private CompletableFuture<Void> queryLeaders(
            RequestContext context, ListOffsetsRequest request, ListOffsetsResponseData response) {
        MetadataImage image = clusterMetadata.getImage();
        Map<BrokerRegistration, List<Query>> queriesByLeader = new LinkedHashMap<>();
        for (Query query : listQueries(image, request, response)) {
            Partition partition = image.getPartition(query.partitionId());
            BrokerRegistration leader = partition == null ? null : findLeader(image, partition);
            if (leader != null) {
                queriesByLeader.computeIfAbsent(leader, _ -> new ArrayList<>()).add(query);
            } else if (partition == null || !partition.state().fullyUploaded()) {
                // The brokers may have committed records above the uploaded ones.
                setError(
                        query.result(),
                        ListOffsetsHandler.translateError(Errors.OFFSET_NOT_AVAILABLE.code(), request.version()));
            }
        }
        return CompletableFuture.allOf(queriesByLeader.entrySet().stream()
                .map(entry -> queryLeader(entry.getKey(), context, request, entry.getValue()))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Returns the leader that knows the records which are not uploaded, or null. */
    static @Nullable BrokerRegistration findLeader(MetadataImage image, Partition partition) {
        BrokerRegistration leader = partition.state().hasWritableLeader()
                ? image.getBroker(partition.state().leaderId())
                : null;
        return leader != null && ImageQueries.isListed(leader) ? leader : null;
    }

    /**
     * Returns the entries whose answer a later record can change, and sets an error in those whose topic {@code image} no longer
     * has. {@code response} has the order of {@code request}.
     */
    static List<Query> listQueries(MetadataImage image, ListOffsetsRequest request, ListOffsetsResponseData response) {
        List<Query> queries = new ArrayList<>();

        for (int topicIndex = 0; topicIndex < request.topics().size(); topicIndex++) {
            ListOffsetsTopic requestTopic = request.topics().get(topicIndex);
            Topic topic = image.getTopic(requestTopic.name());
            for (int index = 0; index < requestTopic.partitions().size(); index++) {
                long timestamp = requestTopic.partitions().get(index).timestamp();
                ListOffsetsPartitionResponse result =
                        response.topics().get(topicIndex).partitions().get(index);
                if (result.errorCode() == Errors.NONE.code()
                        && (timestamp == ListOffsetsRequest.LATEST_TIMESTAMP
                                || timestamp == ListOffsetsRequest.MAX_TIMESTAMP
                                || (timestamp >= 0 && result.offset() < 0))) {
                    if (topic == null) {
                        setError(result, Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
                    } else {
                        PartitionId partitionId = new PartitionId(topic.topicId(), result.partitionIndex());
                        queries.add(new Query(requestTopic.name(), partitionId, timestamp, result));
                    }
                }
            }
        }
        return queries;
    }

    private static void setError(ListOffsetsPartitionResponse result, short errorCode) {
        result.setErrorCode(errorCode).setOffset(-1).setTimestamp(-1);
    }

    private CompletableFuture<?> queryLeader(
            BrokerRegistration leader, RequestContext context, ListOffsetsRequest request, List<Query> queries) {
        Map<String, ListOffsetsTopic> topics = new LinkedHashMap<>();
        for (Query query : queries) {
            topics.computeIfAbsent(query.topicName(), name -> new ListOffsetsTopic().setName(name))
                    .partitions()
                    .add(new ListOffsetsPartition()
                            .setPartitionIndex(query.result().partitionIndex())
                            .setTimestamp(query.timestamp()));
        }
        ListOffsetsRequest forwarded = ListOffsetsRequest.Builder.forConsumer(
                        false, ListOffsetsHandler.getIsolationLevel(request))
                .setTargetTimes(List.copyOf(topics.values()))
                .setTimeoutMs(Math.min(request.timeoutMs(), MAX_TIMEOUT_MS))
                .build(request.version());
        return forwardQuery(forwarder, leader, context, forwarded)
                .thenAccept(response -> applyResponse(queries, response));
    }

    /** Returns the response of {@code leader}, which is empty after a failure. */
    static CompletableFuture<ListOffsetsResponseData> forwardQuery(
            GroupForwarder forwarder, BrokerRegistration leader, RequestContext context, ListOffsetsRequest request) {
        CompletableFuture<byte[]> body;
        try {
            body = forwarder.forwardRequest(leader, context, request);
        } catch (RequestException e) {
            body = CompletableFuture.failedFuture(e);
        }
        return body.thenApply(bytes ->
                        new ListOffsetsResponseData(new ByteBufferAccessor(ByteBuffer.wrap(bytes)), request.version()))
                .exceptionally(_ -> new ListOffsetsResponseData());
    }

    private static void applyResponse(List<Query> queries, ListOffsetsResponseData response) {
        Map<String, Map<Integer, ListOffsetsPartitionResponse>> answers = new HashMap<>();
        response.topics()
                .forEach(topic -> topic.partitions()
                        .forEach(answer -> answers.computeIfAbsent(topic.name(), _ -> new HashMap<>())
                                .put(answer.partitionIndex(), answer)));
        var unanswered = new ListOffsetsPartitionResponse().setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
        for (Query query : queries) {
            ListOffsetsPartitionResponse result = query.result();
            var answer =
                    answers.getOrDefault(query.topicName(), Map.of()).getOrDefault(result.partitionIndex(), unanswered);

            result.setErrorCode(answer.errorCode())
                    .setOffset(answer.offset())
                    .setTimestamp(answer.timestamp())
                    .setLeaderEpoch(LogPosition.NO_EPOCH);
        }
    }
}
