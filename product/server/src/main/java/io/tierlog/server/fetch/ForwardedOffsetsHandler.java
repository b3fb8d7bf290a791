package io.tierlog.server.fetch;

import io.tierlog.broker.LogService;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.Topic;
import io.tierlog.server.api.ApiHandler;
import io.tierlog.server.api.ImageQueries;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ResponseCollector;
import io.tierlog.server.api.ShardMetadata;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Answers ListOffsets for a reader, and has the records uploaded that its client may then fetch there. */
public final class ForwardedOffsetsHandler implements ApiHandler<ListOffsetsRequest> {
    /** The {@code replicaId} of a query for the log end offset, which no client reads up to. */
    public static final int NO_UPLOAD_REPLICA_ID = ListOffsetsRequest.DEBUGGING_REPLICA_ID;

    private final ShardMetadata metadata;
    private final LogService logService;
    private final ListOffsetsHandler delegate;

    public ForwardedOffsetsHandler(ShardMetadata metadata, LogService logService) {
        this.metadata = metadata;
        this.logService = logService;
        this.delegate = new ListOffsetsHandler(metadata, logService);
    }

    @Override
    public CompletableFuture<ListOffsetsResponseData> handleRequest(
            RequestContext context, ListOffsetsRequest request) {
        if (request.replicaId() == NO_UPLOAD_REPLICA_ID) {
            return delegate.handleRequest(context, request)
                    .thenComposeAsync(this::raiseToEndOffsets, metadata.getEventLoop());
        }
        return delegate.handleRequest(context, request)
                .thenApplyAsync(
                        response -> {
                            response.topics().stream()
                                    .filter(topic ->
                                            context.getPermissions().allowsTopic(topic.name(), AclOperation.READ))
                                    .forEach(this::requestUploads);
                            return response;
                        },
                        metadata.getEventLoop());
    }

    /** The latest offset proves the leadership, but a producer with {@code acks=1} knows positions up to the end of the log. */
    private CompletableFuture<ListOffsetsResponseData> raiseToEndOffsets(ListOffsetsResponseData response) {
        ResponseCollector collector = new ResponseCollector(metadata.getEventLoop());
        for (ListOffsetsTopicResponse topic : response.topics()) {
            topic.partitions().stream()
                    .filter(result -> result.offset() >= 0)
                    .forEach(result -> collector.addOperation(
                            () -> logService.getEndOffset(ImageQueries.requirePartition(
                                    metadata.getImage(), topic.name(), result.partitionIndex())),
                            endOffset -> result.setOffset(Math.max(result.offset(), endOffset)),
                            (code, _) -> result.setErrorCode(code)));
        }
        return collector.completeWith(response);
    }

    private void requestUploads(ListOffsetsTopicResponse response) {
        Topic topic = metadata.getImage().getTopic(response.name());
        if (topic != null) {
            response.partitions().stream()
                    .filter(partition -> partition.offset() >= 0)
                    .forEach(partition ->
                            logService.requestUpload(new PartitionId(topic.topicId(), partition.partitionIndex())));
        }
    }
}
