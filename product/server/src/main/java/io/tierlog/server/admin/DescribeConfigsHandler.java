package io.tierlog.server.admin;

import io.tierlog.common.RequestException;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.SettingDescription;
import io.tierlog.metadata.access.Permissions;
import io.tierlog.server.api.ApiHandler;
import io.tierlog.server.api.ImageQueries;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ResponseCollector;
import io.tierlog.server.api.ShardMetadata;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsSynonym;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;

/** Answers DescribeConfigs for topics and for this broker. */
public final class DescribeConfigsHandler implements ApiHandler<DescribeConfigsRequest> {
    private record SharedSetting(ConfigResource.Type type, SettingDescription setting) {}

    private final ShardMetadata metadata;
    private final NodeConfig config;

    public DescribeConfigsHandler(ShardMetadata metadata, NodeConfig config) {
        this.metadata = metadata;
        this.config = config;
    }

    @Override
    public CompletableFuture<DescribeConfigsResponseData> handleRequest(
            RequestContext context, DescribeConfigsRequest request) {
        return metadata.refreshImage()
                .thenCompose(image -> describeResources(context.getPermissions(), image, request.data()));
    }

    private CompletableFuture<DescribeConfigsResponseData> describeResources(
            Permissions permissions, MetadataImage image, DescribeConfigsRequestData request) {
        DescribeConfigsResponseData response = new DescribeConfigsResponseData();
        ResponseCollector collector = new ResponseCollector(metadata.getEventLoop());
        // Most settings are equal in all topics, and one object for each would take 30 times the heap.
        Map<SharedSetting, DescribeConfigsResourceResult> sharedResults = new HashMap<>();
        Set<String> describedResources = new HashSet<>();
        for (DescribeConfigsResource resource : request.resources()) {
            if (!describedResources.add(resource.toString())) {
                continue;
            }
            DescribeConfigsResult result = new DescribeConfigsResult()
                    .setResourceType(resource.resourceType())
                    .setResourceName(resource.resourceName())
                    .setErrorMessage(null);
            response.results().add(result);
            collector.addOperation(
                    () -> {
                        ConfigResources.requirePermission(
                                permissions,
                                resource.resourceType(),
                                resource.resourceName(),
                                AclOperation.DESCRIBE_CONFIGS);
                        return CompletableFuture.completedFuture(
                                describeResource(image, resource, request.includeSynonyms(), sharedResults));
                    },
                    result::setConfigs,
                    (code, message) -> result.setErrorCode(code).setErrorMessage(message));
        }
        return collector.completeWith(response);
    }

    private List<DescribeConfigsResourceResult> describeResource(
            MetadataImage image,
            DescribeConfigsResource resource,
            boolean includeSynonyms,
            Map<SharedSetting, DescribeConfigsResourceResult> sharedResults) {
        ConfigResource.Type type = ConfigResources.requireSupportedType(resource.resourceType());
        List<SettingDescription> settings = type == ConfigResource.Type.TOPIC
                ? ImageQueries.requireTopic(image, resource.resourceName()).describeSettings()
                : describeBroker(resource.resourceName());
        List<String> keys = resource.configurationKeys();
        return settings.stream()
                .filter(setting -> keys == null || keys.isEmpty() || keys.contains(setting.name()))
                .map(setting -> sharedResults.computeIfAbsent(
                        new SharedSetting(type, setting), _ -> convertSetting(type, setting, includeSynonyms)))
                .toList();
    }

    private List<SettingDescription> describeBroker(String resourceName) {
        // The empty name stands for the dynamic cluster-wide defaults, of which there are none.
        if (resourceName.isEmpty()) {
            return List.of();
        }
        if (!resourceName.equals(Integer.toString(metadata.getBrokerId()))) {
            throw new RequestException(
                    Errors.INVALID_REQUEST,
                    "This is broker %d, but the request names broker %s"
                            .formatted(metadata.getBrokerId(), resourceName));
        }
        return BrokerSettings.describeSettings(config);
    }

    private static DescribeConfigsResourceResult convertSetting(
            ConfigResource.Type type, SettingDescription setting, boolean includeSynonyms) {
        DescribeConfigsResourceResult result = new DescribeConfigsResourceResult()
                .setName(setting.name())
                .setValue(setting.value())
                .setReadOnly(type == ConfigResource.Type.BROKER)
                .setConfigSource(ConfigResources.getSource(type, setting.explicit()))
                .setConfigType(DescribeConfigsResponse.ConfigType.valueOf(
                                setting.type().name())
                        .id())
                .setDocumentation(null);
        if (includeSynonyms) {
            result.synonyms()
                    .add(new DescribeConfigsSynonym()
                            .setName(setting.name())
                            .setValue(setting.value())
                            .setSource(result.configSource()));
            if (setting.explicit() && type == ConfigResource.Type.TOPIC) {
                result.synonyms()
                        .add(new DescribeConfigsSynonym()
                                .setName(setting.name())
                                .setValue(setting.defaultValue())
                                .setSource(ConfigResources.getSource(type, false)));
            }
        }
        return result;
    }
}
