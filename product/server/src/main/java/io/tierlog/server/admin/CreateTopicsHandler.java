package io.tierlog.server.admin;

import io.tierlog.common.KeyedEntries;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.SettingDescription;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.metadata.rpc.ChangeOrigin;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.rpc.ControllerRequest.CreatedTopic;
import io.tierlog.server.api.ApiHandler;
import io.tierlog.server.api.Duplicates;
import io.tierlog.server.api.ImageQueries;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.RequestDeadline;
import io.tierlog.server.api.ResponseCollector;
import io.tierlog.server.api.ShardMetadata;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicConfigs;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.CreateTopicsRequest;

/** Answers CreateTopics. The controller validates names, counts and settings. */
public final class CreateTopicsHandler implements ApiHandler<CreateTopicsRequest> {
    private final ShardMetadata metadata;

    public CreateTopicsHandler(ShardMetadata metadata) {
        this.metadata = metadata;
    }

    @Override
    public CompletableFuture<CreateTopicsResponseData> handleRequest(
            RequestContext context, CreateTopicsRequest request) {
        CreateTopicsRequestData data = request.data();
        RequestDeadline deadline = metadata.createDeadline(request.data().timeoutMs());

        Duplicates<String> duplicates = new Duplicates<>(data.topics().stream().map(CreatableTopic::name));
        CreateTopicsResponseData response = new CreateTopicsResponseData();
        // Most settings are equal in all topics, and one object for each would take 30 times the heap.
        Map<SettingDescription, CreatableTopicConfigs> sharedConfigs = new ConcurrentHashMap<>();
        ResponseCollector collector = new ResponseCollector(metadata.getEventLoop());
        List<CreatableTopicResult> results = new ArrayList<>();
        for (CreatableTopic topic : data.topics()) {
            CreatableTopicResult result =
                    new CreatableTopicResult().setName(topic.name()).setErrorMessage(null);
            results.add(result);
            collector.addOperation(
                    () -> {
                        if (!context.getPermissions().allowsCluster(AclOperation.CREATE)) {
                            context.getPermissions().requireTopic(topic.name(), AclOperation.CREATE);
                        }
                        duplicates.requireUnique(topic.name());
                        return createTopic(context.getOrigin(), topic, data.validateOnly(), deadline);
                    },
                    created -> describeTopic(result, created, data.validateOnly(), sharedConfigs),
                    (code, message) -> result.setErrorCode(code).setErrorMessage(message));
        }
        KeyedEntries.addNamedEntries(
                response.topics(), results, CreatableTopicResult::name, CreatableTopicResult::setName);
        return collector.completeWith(response, deadline);
    }

    private CompletableFuture<CreatedTopic> createTopic(
            ChangeOrigin origin, CreatableTopic topic, boolean validateOnly, RequestDeadline deadline) {
        ImageQueries.requireUserTopic(topic.name(), "create");
        SortedMap<String, String> settings = new TreeMap<>();
        topic.configs()
                .forEach(config ->
                        settings.put(config.name(), ConfigResources.requireValue(config.name(), config.value())));
        var creation = new ControllerRequest.CreateTopic(
                topic.name(),
                topic.numPartitions(),
                topic.replicationFactor(),
                orderAssignments(topic),
                settings,
                validateOnly);
        return metadata.confirmImage(deadline).thenCompose(_ -> metadata.callController(creation.withOrigin(origin)));
    }

    private static List<List<Integer>> orderAssignments(CreatableTopic topic) {
        Map<Integer, CreatableReplicaAssignment> assignmentsByIndex = new HashMap<>();
        topic.assignments().forEach(assignment -> assignmentsByIndex.put(assignment.partitionIndex(), assignment));
        List<List<Integer>> assignments = new ArrayList<>();
        for (int index = 0; index < topic.assignments().size(); index++) {
            CreatableReplicaAssignment assignment = assignmentsByIndex.get(index);
            if (assignment == null) {
                throw new RequestException(
                        Errors.INVALID_REPLICA_ASSIGNMENT,
                        "The assignment must cover consecutive partitions from 0, but lacks partition=" + index);
            }
            assignments.add(assignment.brokerIds());
        }
        return assignments;
    }

    private void describeTopic(
            CreatableTopicResult result,
            CreatedTopic created,
            boolean validateOnly,
            Map<SettingDescription, CreatableTopicConfigs> sharedConfigs) {
        result.setTopicId(validateOnly ? Uuid.ZERO_UUID : ImageQueries.convertToKafkaId(created.topicId()))
                .setNumPartitions(created.partitionCount())
                .setReplicationFactor((short) created.replicationFactor());
        for (SettingDescription setting : TopicConfig.parseSettings(created.settings())
                .applyDefaults(result.name(), metadata.getImage().remoteAckDefault())
                .describeSettings(created.replicationFactor())) {
            result.configs()
                    .add(sharedConfigs.computeIfAbsent(
                            setting,
                            _ -> new CreatableTopicConfigs()
                                    .setName(setting.name())
                                    .setValue(setting.value())
                                    .setConfigSource(
                                            ConfigResources.getSource(ConfigResource.Type.TOPIC, setting.explicit()))));
        }
    }
}
