package io.tierlog.server.admin;

import io.tierlog.common.RequestException;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.SettingDescription;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.server.api.Duplicates;
import io.tierlog.server.api.DurableChanges;
import io.tierlog.server.api.ImageQueries;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ResponseCollector;
import io.tierlog.server.api.ShardMetadata;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AlterConfigsRequest;
import org.apache.kafka.common.requests.IncrementalAlterConfigsRequest;
import org.jspecify.annotations.Nullable;

/** Answers IncrementalAlterConfigs, and the older AlterConfigs, which replaces all explicit settings of a resource. */
public final class AlterConfigsHandler {
    /** The internal topic ignores retention, and a limit on its batches would make every offset commit fail. */
    private static final List<String> INTERNAL_TOPIC_SETTINGS =
            List.of("min.insync.replicas", "segment.bytes", "segment.ms");

    private record Change(
            String name, byte operation, @Nullable String value) {}

    private record Resource(byte typeId, String name) implements Comparable<Resource> {
        @Override
        public int compareTo(Resource other) {
            return typeId != other.typeId ? Byte.compare(typeId, other.typeId) : name.compareTo(other.name);
        }
    }

    private record Alteration(Resource resource, List<Change> changes, ResponseCollector.ErrorSink errorSink) {}

    private final ShardMetadata metadata;

    public AlterConfigsHandler(ShardMetadata metadata) {
        this.metadata = metadata;
    }

    public CompletableFuture<IncrementalAlterConfigsResponseData> handleIncrementalRequest(
            RequestContext context, IncrementalAlterConfigsRequest request) {
        IncrementalAlterConfigsResponseData response = new IncrementalAlterConfigsResponseData();
        List<Alteration> alterations = new ArrayList<>();
        for (IncrementalAlterConfigsRequestData.AlterConfigsResource resource :
                request.data().resources()) {
            var result = new IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse()
                    .setResourceType(resource.resourceType())
                    .setResourceName(resource.resourceName())
                    .setErrorMessage(null);
            response.responses().add(result);
            alterations.add(new Alteration(
                    new Resource(resource.resourceType(), resource.resourceName()),
                    resource.configs().stream()
                            .map(config -> new Change(config.name(), config.configOperation(), config.value()))
                            .toList(),
                    (code, message) -> result.setErrorCode(code).setErrorMessage(message)));
        }
        return alterResources(
                context, alterations, /* replaceAll= */ false, request.data().validateOnly(), response);
    }

    public CompletableFuture<AlterConfigsResponseData> handleReplacingRequest(
            RequestContext context, AlterConfigsRequest request) {
        AlterConfigsResponseData response = new AlterConfigsResponseData();
        List<Alteration> alterations = new ArrayList<>();
        for (AlterConfigsRequestData.AlterConfigsResource resource :
                request.data().resources()) {
            var result = new AlterConfigsResponseData.AlterConfigsResourceResponse()
                    .setResourceType(resource.resourceType())
                    .setResourceName(resource.resourceName())
                    .setErrorMessage(null);
            response.responses().add(result);
            alterations.add(new Alteration(
                    new Resource(resource.resourceType(), resource.resourceName()),
                    resource.configs().stream()
                            .map(config -> new Change(config.name(), OpType.SET.id(), config.value()))
                            .toList(),
                    (code, message) -> result.setErrorCode(code).setErrorMessage(message)));
        }
        return alterResources(
                context, alterations, /* replaceAll= */ true, request.data().validateOnly(), response);
    }

    private <R> CompletableFuture<R> alterResources(
            RequestContext context,
            List<Alteration> alterations,
            boolean replaceAll,
            boolean validateOnly,
            R response) {
        Duplicates<Resource> duplicates = new Duplicates<>(alterations.stream().map(Alteration::resource));
        return metadata.confirmImage().thenCompose(image -> {
            ResponseCollector collector = new ResponseCollector(metadata.getEventLoop());
            for (Alteration alteration : alterations) {
                collector.addOperation(
                        () -> alterResource(
                                context,
                                image,
                                duplicates,
                                alteration.resource(),
                                alteration.changes(),
                                replaceAll,
                                validateOnly),
                        alteration.errorSink());
            }
            return collector.completeWith(response);
        });
    }

    private CompletableFuture<ControllerRequest.Done> alterResource(
            RequestContext context,
            MetadataImage image,
            Duplicates<Resource> duplicates,
            Resource resource,
            List<Change> changes,
            boolean replaceAll,
            boolean validateOnly) {
        ConfigResources.requirePermission(
                context.getPermissions(), resource.typeId(), resource.name(), AclOperation.ALTER_CONFIGS);
        duplicates.requireUnique(resource);
        if (ConfigResources.requireSupportedType(resource.typeId()) == ConfigResource.Type.BROKER) {
            changes.forEach(AlterConfigsHandler::requireDeletion);
            return CompletableFuture.completedFuture(new ControllerRequest.Done());
        }
        Topic topic = ImageQueries.requireTopic(image, resource.name());
        if (topic.getPolicy().internal()) {
            requireInternalTopicSettings(topic, changes, replaceAll);
        }
        Duplicates<String> duplicateNames = new Duplicates<>(changes.stream().map(Change::name));
        SortedMap<String, String> changedSettings = new TreeMap<>();
        List<String> removedSettings = new ArrayList<>();
        for (Change change : changes) {
            duplicateNames.requireUnique(change.name());
            switch (OpType.forId(change.operation())) {
                case null ->
                    throw new RequestException(
                            Errors.INVALID_REQUEST,
                            "Unknown configOperation=%d for %s".formatted(change.operation(), change.name()));
                case SET ->
                    changedSettings.put(change.name(), ConfigResources.requireValue(change.name(), change.value()));
                case DELETE -> removedSettings.add(change.name());
                case APPEND, SUBTRACT -> changedSettings.put(change.name(), modifyList(topic, change));
            }
        }
        return metadata.callController(new ControllerRequest.AlterTopicSettings(
                                topic.topicId(), changedSettings, removedSettings, replaceAll, validateOnly)
                        .withOrigin(context.getOrigin()))
                .thenCompose(done -> {
                    Topic changedTopic = metadata.getImage().getTopic(topic.topicId());
                    // A replacement of all settings also sets cleanup.policy.
                    boolean protectsRecords = replaceAll
                            || (changedTopic != null
                                    && ProtectiveSettings.protectsRecords(
                                            changes.stream().map(Change::name).collect(Collectors.toSet()),
                                            topic.config(),
                                            changedTopic.config()));
                    return protectsRecords && !validateOnly
                            ? DurableChanges.awaitSnapshot(metadata)
                            : CompletableFuture.completedFuture(done);
                });
    }

    /** Deletions are allowed, because Kafka's reassignment tool deletes the throttle settings of each moved topic. */
    private static void requireInternalTopicSettings(Topic topic, List<Change> changes, boolean replaceAll) {
        if (replaceAll
                || changes.stream()
                        .anyMatch(change -> change.operation() != OpType.DELETE.id()
                                && !INTERNAL_TOPIC_SETTINGS.contains(change.name()))) {
            throw new RequestException(
                    Errors.INVALID_CONFIG,
                    "The internal topic %s accepts only incremental changes of %s"
                            .formatted(topic.name(), INTERNAL_TOPIC_SETTINGS));
        }
    }

    /** Brokers have no dynamic settings, so a deletion, with which Kafka's reassignment tool ends, has nothing to do. */
    private static void requireDeletion(Change change) {
        if (change.operation() != OpType.DELETE.id()) {
            throw new RequestException(
                    Errors.INVALID_CONFIG,
                    "Cannot set %s: Tierlog brokers have no dynamic settings, and read their configuration at start-up"
                            .formatted(change.name()));
        }
    }

    private static String modifyList(Topic topic, Change change) {
        SettingDescription setting = topic.describeSettings().stream()
                .filter(candidate -> candidate.name().equals(change.name()) && candidate.type() == ConfigDef.Type.LIST)
                .findFirst()
                .orElseThrow(() -> new RequestException(
                        Errors.INVALID_CONFIG,
                        "Cannot append to or subtract from %s, which is not a list setting".formatted(change.name())));
        Set<String> elements = splitList(setting.value());
        Set<String> operands = splitList(ConfigResources.requireValue(change.name(), change.value()));
        if (change.operation() == OpType.APPEND.id()) {
            elements.addAll(operands);
        } else {
            elements.removeAll(operands);
        }
        return String.join(",", elements);
    }

    private static Set<String> splitList(String value) {
        return Arrays.stream(value.split(","))
                .map(String::strip)
                .filter(element -> !element.isEmpty())
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }
}
