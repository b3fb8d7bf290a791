package io.tierlog.server.cluster;

import io.tierlog.common.KeyedEntries;
import io.tierlog.common.RequestException;
import io.tierlog.common.TopicNames;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.access.Permissions;
import io.tierlog.server.api.ApiHandler;
import io.tierlog.server.api.ImageQueries;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ShardMetadata;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.jspecify.annotations.Nullable;

/** Answers Metadata. */
public final class MetadataHandler implements ApiHandler<MetadataRequest> {
    private static final short FIRST_TOPIC_ID_VERSION = 12;

    private final ShardMetadata metadata;
    private final TopicMetadataCache cache = new TopicMetadataCache();

    private final @Nullable AutomaticTopics automaticTopics;

    public MetadataHandler(ShardMetadata metadata, boolean autoCreateTopics) {
        this.automaticTopics = autoCreateTopics ? new AutomaticTopics(metadata) : null;
        this.metadata = metadata;
    }

    @Override
    public CompletableFuture<MetadataResponseData> handleRequest(RequestContext context, MetadataRequest request) {
        if (!request.isAllTopics()
                && request.version() < FIRST_TOPIC_ID_VERSION
                && request.data().topics().stream().anyMatch(MetadataHandler::isNamedById)) {
            throw new RequestException(
                    Errors.INVALID_REQUEST, "Metadata version=%d requires topic names".formatted(request.version()));
        }
        return metadata.refreshImageUnless(image -> !request.isAllTopics()
                        && request.data().topics().stream().allMatch(topic -> findTopic(image, topic) != null))
                .thenApply(image -> createResponse(context, image, request));
    }

    private MetadataResponseData createResponse(RequestContext context, MetadataImage image, MetadataRequest request) {
        Permissions permissions = context.getPermissions();
        MetadataResponseData response = new MetadataResponseData()
                .setClusterId(ImageQueries.formatClusterId(image))
                .setControllerId(ImageQueries.selectControllerId(image, metadata.getBrokerId()));
        if (request.data().includeClusterAuthorizedOperations()) {
            response.setClusterAuthorizedOperations(AuthorizedOperations.describeCluster(permissions));
        }
        for (BrokerRegistration broker : image.brokers().values()) {
            if (ImageQueries.isListed(broker)) {
                response.brokers()
                        .add(new MetadataResponseBroker()
                                .setNodeId(broker.brokerId())
                                .setHost(context.selectAddress(broker).host())
                                .setPort(context.selectAddress(broker).port())
                                .setRack(broker.rack()));
            }
        }

        List<MetadataResponseTopic> topics = describeTopics(permissions, image, request);
        if (automaticTopics != null && request.allowAutoTopicCreation()) {
            for (MetadataResponseTopic topic : topics) {
                if (topic.errorCode() == Errors.UNKNOWN_TOPIC_OR_PARTITION.code()) {
                    automaticTopics.requestTopic(context, topic.name());
                }
            }
        }
        KeyedEntries.addNamedEntries(
                response.topics(), topics, MetadataResponseTopic::name, MetadataResponseTopic::setName);
        return response;
    }

    private List<MetadataResponseTopic> describeTopics(
            Permissions permissions, MetadataImage image, MetadataRequest request) {
        List<MetadataResponseTopic> results = new ArrayList<>();
        if (request.isAllTopics()) {
            for (Topic topic : image.listVisibleTopics()) {
                if (permissions.allowsTopic(topic.name(), AclOperation.DESCRIBE)) {
                    results.add(describeTopic(permissions, image, topic, request));
                }
            }
            return results;
        }
        // A repeated topic is answered once, so a small request cannot cause a huge response.
        Set<Object> answeredKeys = new HashSet<>();
        for (MetadataRequestTopic requestTopic : request.data().topics()) {
            if (answeredKeys.add(isNamedById(requestTopic) ? requestTopic.topicId() : requestTopic.name())) {

                Topic topic = findTopic(image, requestTopic);
                // The answer to a name that the client may not describe does not show whether the topic exists.
                boolean denied = (topic != null || !isNamedById(requestTopic))
                        && !permissions.authorizeTopic(
                                topic == null ? requestTopic.name() : topic.name(), AclOperation.DESCRIBE);
                if (denied) {
                    results.add(
                            describeUnknownTopic(requestTopic).setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code()));
                } else {
                    results.add(
                            topic == null
                                    ? describeUnknownTopic(requestTopic)
                                    : describeTopic(permissions, image, topic, request));
                }
            }
        }
        return results;
    }

    private MetadataResponseTopic describeTopic(
            Permissions permissions, MetadataImage image, Topic topic, MetadataRequest request) {
        int operations = request.data().includeTopicAuthorizedOperations()
                ? AuthorizedOperations.describeTopic(permissions, topic.name())
                : AuthorizedOperations.OMITTED;
        return cache.getTopicMetadata(image, topic, request.version(), operations);
    }

    private static MetadataResponseTopic describeUnknownTopic(MetadataRequestTopic topic) {
        if (isNamedById(topic)) {
            return new MetadataResponseTopic()
                    .setName(null)
                    .setTopicId(topic.topicId())
                    .setErrorCode(Errors.UNKNOWN_TOPIC_ID.code());
        }
        return new MetadataResponseTopic()
                .setName(topic.name())
                .setErrorCode(selectUnknownTopicError(topic.name()).code());
    }

    static Errors selectUnknownTopicError(String name) {
        return TopicNames.isValidName(name) ? Errors.UNKNOWN_TOPIC_OR_PARTITION : Errors.INVALID_TOPIC_EXCEPTION;
    }

    public static @Nullable Topic findTopic(MetadataImage image, MetadataRequestTopic topic) {
        return isNamedById(topic)
                ? image.getTopicByClientId(ImageQueries.convertFromKafkaId(topic.topicId()))
                : image.getTopic(topic.name());
    }

    private static boolean isNamedById(MetadataRequestTopic topic) {
        return topic.name() == null || !topic.topicId().equals(Uuid.ZERO_UUID);
    }
}
