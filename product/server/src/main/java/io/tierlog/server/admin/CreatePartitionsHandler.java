package io.tierlog.server.admin;

import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.server.api.ApiHandler;
import io.tierlog.server.api.Duplicates;
import io.tierlog.server.api.ImageQueries;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.RequestDeadline;
import io.tierlog.server.api.ResponseCollector;
import io.tierlog.server.api.ShardMetadata;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsAssignment;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData.CreatePartitionsTopicResult;
import org.apache.kafka.common.requests.CreatePartitionsRequest;

/** Answers CreatePartitions. */
public final class CreatePartitionsHandler implements ApiHandler<CreatePartitionsRequest> {
    private final ShardMetadata metadata;

    public CreatePartitionsHandler(ShardMetadata metadata) {
        this.metadata = metadata;
    }

    @Override
    public CompletableFuture<CreatePartitionsResponseData> handleRequest(
            RequestContext context, CreatePartitionsRequest request) {
        RequestDeadline deadline = metadata.createDeadline(request.data().timeoutMs());
        return metadata.confirmImage(deadline)
                .thenCompose(image -> createPartitions(context, image, request.data(), deadline));
    }

    private CompletableFuture<CreatePartitionsResponseData> createPartitions(
            RequestContext context,
            MetadataImage image,
            CreatePartitionsRequestData request,
            RequestDeadline deadline) {
        Duplicates<String> duplicates =
                new Duplicates<>(request.topics().stream().map(CreatePartitionsTopic::name));
        CreatePartitionsResponseData response = new CreatePartitionsResponseData();
        ResponseCollector collector = new ResponseCollector(metadata.getEventLoop());
        for (CreatePartitionsTopic topic : request.topics()) {
            CreatePartitionsTopicResult result = new CreatePartitionsTopicResult().setName(topic.name());
            response.results().add(result);
            collector.addOperation(
                    () -> {
                        context.getPermissions().requireTopic(topic.name(), AclOperation.ALTER);
                        duplicates.requireUnique(topic.name());
                        // The partition count of the offsets topic determines the coordinator of every group.
                        ImageQueries.requireUserTopic(topic.name(), "add partitions to");
                        List<List<Integer>> assignments = topic.assignments() == null
                                ? List.of()
                                : topic.assignments().stream()
                                        .map(CreatePartitionsAssignment::brokerIds)
                                        .toList();
                        return metadata.callController(new ControllerRequest.CreatePartitions(
                                        ImageQueries.requireTopic(image, topic.name())
                                                .topicId(),
                                        topic.count(),
                                        assignments,
                                        request.validateOnly())
                                .withOrigin(context.getOrigin()));
                    },
                    (code, message) -> result.setErrorCode(code).setErrorMessage(message));
        }
        return collector.completeWith(response, deadline);
    }
}
