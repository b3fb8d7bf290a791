package io.tierlog.server.operator;

import io.tierlog.broker.LogService;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.metadata.access.Permissions;
import io.tierlog.server.api.ImageQueries;
import io.tierlog.server.api.ShardMetadata;
import io.tierlog.tiering.OffsetLocation;
import io.tierlog.tiering.retention.RetentionPreview;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.Errors;

/** Answers the requests of {@code locate} and of the retention dry run, which change nothing. Owned by a shard. */
final class InspectionOperations {
    private final ShardMetadata metadata;
    private final LogService logService;

    InspectionOperations(ShardMetadata metadata, LogService logService) {
        this.metadata = metadata;
        this.logService = logService;
    }

    CompletableFuture<OffsetLocation> locateOffset(OperatorRequest.LocateOffset request) {
        requireFields(request.topic() != null, "LocateOffset requires the field 'topic'");
        return metadata.refreshImage()
                .thenCompose(image -> logService.locateOffset(
                        ImageQueries.requirePartition(image, request.topic(), request.partitionIndex()),
                        request.offset()))
                .exceptionallyCompose(InspectionOperations::convertReadFailure);
    }

    CompletableFuture<RetentionPreviews> previewRetention(
            Permissions permissions, OperatorRequest.PreviewRetention request) {
        String topicName = Objects.requireNonNullElse(request.topic(), "");
        if (!permissions.allowsTopic(topicName, AclOperation.ALTER_CONFIGS)
                && !permissions.allowsTopic(topicName, AclOperation.ALTER)) {
            permissions.requireCluster(AclOperation.DESCRIBE);
        }
        requireFields(
                request.topic() != null
                        && request.settings() != null
                        && request.deletedSettings() != null
                        && Stream.concat(request.settings().values().stream(), request.deletedSettings().stream())
                                .allMatch(Objects::nonNull),
                "PreviewRetention requires the fields 'topic', 'settings' and 'deletedSettings', without null values");
        return metadata.confirmImage()
                .thenCompose(image -> previewTopic(ImageQueries.requireTopic(image, request.topic()), request))
                .exceptionallyCompose(InspectionOperations::convertReadFailure);
    }

    private CompletableFuture<RetentionPreviews> previewTopic(Topic topic, OperatorRequest.PreviewRetention request) {
        Map<String, String> settings = new TreeMap<>(topic.config().explicitSettings());
        request.deletedSettings().forEach(settings::remove);
        settings.putAll(request.settings());
        TopicConfig config = TopicConfig.parseSettings(settings);
        List<CompletableFuture<RetentionPreview>> previews = IntStream.range(
                        0, topic.partitions().size())
                .filter(index -> topic.partitions().get(index).state().leaderId() == metadata.getBrokerId())
                .mapToObj(index -> logService.previewRetention(new PartitionId(topic.topicId(), index), config))
                .toList();
        return CompletableFuture.allOf(previews.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> new RetentionPreviews(
                        topic.partitions().size(),
                        previews.stream().map(CompletableFuture::resultNow).toList()));
    }

    private static void requireFields(boolean arePresent, String message) {
        if (!arePresent) {
            throw new RequestException(Errors.INVALID_REQUEST, message);
        }
    }

    private static <T> CompletableFuture<T> convertReadFailure(Throwable error) {
        return CompletableFuture.failedFuture(
                Futures.unwrapCause(error) instanceof IOException failure
                        ? new RequestException(
                                Errors.KAFKA_STORAGE_ERROR, "Cannot read the remote catalog: " + failure.getMessage())
                        : error);
    }
}
