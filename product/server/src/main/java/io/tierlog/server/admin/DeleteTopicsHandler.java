package io.tierlog.server.admin;

import io.tierlog.common.KeyedEntries;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.access.Permissions;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.server.api.ApiHandler;
import io.tierlog.server.api.Duplicates;
import io.tierlog.server.api.ImageQueries;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.RequestDeadline;
import io.tierlog.server.api.ResponseCollector;
import io.tierlog.server.api.ShardMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DeleteTopicsRequest;

/** Answers DeleteTopics. */
public final class DeleteTopicsHandler implements ApiHandler<DeleteTopicsRequest> {
    private final ShardMetadata metadata;

    public DeleteTopicsHandler(ShardMetadata metadata) {
        this.metadata = metadata;
    }

    @Override
    public CompletableFuture<DeleteTopicsResponseData> handleRequest(
            RequestContext context, DeleteTopicsRequest request) {
        RequestDeadline deadline = metadata.createDeadline(request.data().timeoutMs());
        CompletableFuture<MetadataImage> confirmation = metadata.confirmImage(deadline);
        List<DeleteTopicState> topics = request.topics();
        Duplicates<String> duplicates = new Duplicates<>(topics.stream().map(DeleteTopicsHandler::formatKey));
        List<DeletableTopicResult> results = new ArrayList<>();
        DeleteTopicsResponseData response = new DeleteTopicsResponseData();
        ResponseCollector collector = new ResponseCollector(metadata.getEventLoop());
        for (DeleteTopicState requestTopic : topics) {
            DeletableTopicResult result =
                    new DeletableTopicResult().setName(requestTopic.name()).setTopicId(requestTopic.topicId());
            collector.addOperation(
                    () -> confirmation.thenCompose(image -> {
                        duplicates.requireUnique(formatKey(requestTopic));
                        Topic topic = resolveTopic(context.getPermissions(), image, requestTopic);
                        result.setName(topic.name())
                                .setTopicId(ImageQueries.convertToKafkaId(topic.getClientTopicId()));
                        return metadata.callController(
                                new ControllerRequest.DeleteTopic(topic.topicId()).withOrigin(context.getOrigin()));
                    }),
                    (code, message) -> result.setErrorCode(code).setErrorMessage(message));
            results.add(result);
        }
        return collector.completeWith(response, deadline).thenApply(_ -> {
            KeyedEntries.addNamedEntries(
                    response.responses(), results, DeletableTopicResult::name, DeletableTopicResult::setName);
            return response;
        });
    }

    private static String formatKey(DeleteTopicState topic) {
        return topic.name() == null ? "topicId=" + topic.topicId() : topic.name();
    }

    private static Topic resolveTopic(Permissions permissions, MetadataImage image, DeleteTopicState topic) {
        boolean hasTopicId = !topic.topicId().equals(Uuid.ZERO_UUID);
        if (hasTopicId == (topic.name() != null)) {
            throw new RequestException(Errors.INVALID_REQUEST, "Specify either the topic's name or its id");
        }
        String name = hasTopicId
                ? ImageQueries.requireTopic(image, ImageQueries.convertFromKafkaId(topic.topicId()))
                        .name()
                : topic.name();
        permissions.requireTopic(name, AclOperation.DELETE);
        ImageQueries.requireUserTopic(name, "delete");
        return ImageQueries.requireTopic(image, name);
    }
}
