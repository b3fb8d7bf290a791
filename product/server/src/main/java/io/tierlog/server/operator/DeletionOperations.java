package io.tierlog.server.operator;

import io.tierlog.broker.LogService;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.PendingDeletion;
import io.tierlog.metadata.TailStream;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ChangeOrigin;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.wire.NullComponents;
import io.tierlog.server.api.ImageQueries;
import io.tierlog.server.api.ShardMetadata;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;

/** Answers the requests of {@code topic undelete}, {@code topic purge} and {@code hold} for one client. Owned by a shard. */
final class DeletionOperations {
    private static final int SEARCH_TIMEOUT_MS = 20_000;

    private final ShardMetadata metadata;
    private final LogService logService;
    private final ChangeOrigin origin;

    DeletionOperations(ShardMetadata metadata, LogService logService, ChangeOrigin origin) {
        this.metadata = metadata;
        this.logService = logService;
        this.origin = origin;
    }

    CompletableFuture<?> handleRequest(OperatorRequest<?> request) {
        NullComponents.findNullPath(request).ifPresent(path -> {
            throw new RequestException(Errors.INVALID_REQUEST, "The request requires the field " + path);
        });
        return metadata.confirmImage().thenCompose(image -> dispatchRequest(image, request));
    }

    private CompletableFuture<?> dispatchRequest(MetadataImage image, OperatorRequest<?> request) {
        return switch (request) {
            case OperatorRequest.UndeleteTopic undelete -> undeleteTopic(image, undelete);
            case OperatorRequest.PurgeTopic purge -> purgeTopics(listTopics(image, purge.topic()));
            case OperatorRequest.CompletePurge complete -> completePurge(image, complete.scope());
            case OperatorRequest.FindRetainedOffsets find ->
                findRetainedOffsets(ImageQueries.requireTopic(image, find.topic()), find.timestamp());
            case OperatorRequest.CreateHold create ->
                sendChange(new ControllerRequest.CreateHold(
                        ImageQueries.requireTopic(image, create.topic()).topicId(), create.hold()));
            case OperatorRequest.DeleteHold delete -> sendChange(new ControllerRequest.DeleteHold(delete.name()));
            default -> throw new IllegalArgumentException("Not a request about deletion: " + request);
        };
    }

    private CompletableFuture<PendingDeletionSummary> undeleteTopic(
            MetadataImage image, OperatorRequest.UndeleteTopic request) {
        List<Topic> candidates = listTopics(image, request.topic()).stream()
                .filter(request.newName() == null ? Topic::hasPendingDeletion : Topic::isDeleted)
                .toList();
        if (candidates.isEmpty()) {
            throw new RequestException(
                    Errors.INVALID_REQUEST,
                    request.newName() == null
                            ? "Topic %s has no pending deletion".formatted(request.topic())
                            : "Topic %s is not deleted, so it cannot get a new name".formatted(request.topic()));
        }
        Topic topic = candidates.getFirst();
        String name = Objects.requireNonNullElse(request.newName(), topic.getOriginalName());
        if (topic.isDeleted() && image.getTopic(name) != null) {
            throw new RequestException(
                    Errors.TOPIC_ALREADY_EXISTS,
                    "Another topic has the name %s; give the deleted one a free name with --as".formatted(name));
        }
        return sendChange(new ControllerRequest.UndeleteTopic(topic.topicId(), name))
                .thenApply(_ ->
                        Objects.requireNonNull(PendingDeletionSummary.summarizeTopic(topic, image.clusterTimeMs())));
    }

    /** The visible topic is first, so that nothing is purged if one of its holds refuses the purge. */
    private CompletableFuture<PurgeScope> purgeTopics(List<Topic> topics) {
        CompletableFuture<Boolean> progress = CompletableFuture.completedFuture(true);
        for (Topic topic : topics) {
            progress = progress.thenCompose(_ -> sendChange(new ControllerRequest.PurgeTopic(topic.topicId())));
        }
        return progress.thenApply(_ -> {
            MetadataImage image = metadata.getImage();
            Topic visibleTopic = image.getVisibleTopic(topics.getFirst().topicId());
            return new PurgeScope(
                    // The metadata has no name for a topic that an earlier purge has removed, so every such topic
                    // counts.
                    Stream.concat(topics.stream().map(Topic::topicId), listPurgedTopicIds(image))
                            .distinct()
                            .filter(topicId -> image.getTopic(topicId) == null)
                            .toList(),
                    visibleTopic == null ? null : visibleTopic.topicId(),
                    visibleTopic == null
                            ? List.of()
                            : visibleTopic.partitions().stream()
                                    .map(partition -> partition.remoteLog().getRetainedStartOffset())
                                    .toList(),
                    // The purge has retired every stream that was open.
                    image.tail().streams().values().stream()
                            .filter(stream -> stream.status() == TailStream.Status.OPEN)
                            .mapToLong(TailStream::streamId)
                            .findFirst()
                            .orElse(image.tail().nextStreamId()),
                    image.deletionQueue().nextDeletionId());
        });
    }

    private CompletableFuture<Boolean> completePurge(MetadataImage image, PurgeScope scope) {
        String remainder = scope.findRemainder(image);
        if (remainder != null) {
            throw new RequestException(Errors.REQUEST_TIMED_OUT, remainder);
        }
        return logService.eraseRemovedRecords().thenApply(_ -> true);
    }

    private CompletableFuture<RetainedOffsets> findRetainedOffsets(Topic topic, long timestamp) {
        Map<Integer, Long> offsets = new ConcurrentHashMap<>();
        return CompletableFuture.allOf(IntStream.range(0, topic.partitions().size())
                        .filter(index -> topic.partitions().get(index).state().leaderId() == metadata.getBrokerId())
                        .mapToObj(index -> logService
                                .findRetainedOffset(
                                        new PartitionId(topic.topicId(), index), timestamp, SEARCH_TIMEOUT_MS)
                                .thenAccept(offset -> offsets.put(index, offset)))
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> new RetainedOffsets(offsets));
    }

    private CompletableFuture<Boolean> sendChange(ControllerRequest<?> request) {
        return metadata.callController(request.withOrigin(origin)).thenApply(_ -> true);
    }

    /** Returns the visible topic {@code name} first, and then the deleted ones, from the most recent deletion on. */
    private static List<Topic> listTopics(MetadataImage image, String name) {
        List<Topic> topics = image.topics().values().stream()
                .filter(topic -> topic.name().equals(name)
                        || (topic.isDeleted() && topic.getOriginalName().equals(name)))
                .sorted(Comparator.comparing(Topic::isDeleted).thenComparingLong(topic -> -topic.purgeTimeMs()))
                .toList();
        if (topics.isEmpty()) {
            throw new RequestException(
                    Errors.UNKNOWN_TOPIC_OR_PARTITION,
                    "Topic %s does not exist, or has been purged".formatted(name)
                            + (listPurgedTopicIds(image).findAny().isPresent()
                                    ? "; the bucket still has objects of a purged topic"
                                    : ""));
        }
        return topics;
    }

    /** Returns the removed topics whose objects are not all deleted. */
    private static Stream<UUID> listPurgedTopicIds(MetadataImage image) {
        return image.deletionQueue().deletions().values().stream()
                .filter(deletion -> deletion.reason() != PendingDeletion.Reason.ABORTED_SECOND_PASS)
                .map(deletion -> deletion.partitionId().topicId())
                .filter(topicId -> image.getTopic(topicId) == null);
    }
}
