package io.tierlog.server.group;

import io.tierlog.common.KeyedEntries;
import io.tierlog.common.RequestException;
import io.tierlog.coordinator.GroupCoordinator;
import io.tierlog.coordinator.TransactionService;
import io.tierlog.coordinator.participant.ProducerIdentity;
import io.tierlog.coordinator.participant.TransactionalWrite;
import io.tierlog.coordinator.state.CommitSender;
import io.tierlog.coordinator.state.OffsetRequests;
import io.tierlog.metadata.Link;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
import io.tierlog.server.api.Failures;
import io.tierlog.server.api.ImageQueries;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ShardMetadata;
import io.tierlog.server.workaround.DeletedTopicErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponsePartition;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponseTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetDeleteRequest;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.requests.TxnOffsetCommitRequest;

/** Answers OffsetCommit, OffsetFetch and OffsetDelete. */
public final class OffsetHandlers {
    /** Further groups of a request are refused, because a few bytes can ask for all offsets of a group. */
    private static final int MAX_FETCHED_OFFSET_COUNT = 500_000;

    private final ShardMetadata metadata;
    private final GroupAccess access;

    public OffsetHandlers(ShardMetadata metadata, GroupAccess access) {
        this.metadata = metadata;
        this.access = access;
    }

    public CompletableFuture<OffsetCommitResponseData> commitOffsets(
            RequestContext context, OffsetCommitRequest request) {
        OffsetCommitRequestData data = request.data();
        GroupCoordinator coordinator = access.accessGroup(context, data.groupId(), AclOperation.READ);
        CommitSender sender = GroupRequests.createSender(context);
        return context.closeIfAbandoned(commitAllowedTopics(context, data, allowed -> {
            // The coordinator runs the requests of a group in the order of their submission.
            CompletableFuture<OffsetCommitResponseData> response = coordinator.commitOffsets(allowed, sender);
            context.orderListener().run();
            return response;
        }));
    }

    /** Answers TxnOffsetCommit. */
    public CompletableFuture<TxnOffsetCommitResponseData> stageOffsets(
            RequestContext context, TxnOffsetCommitRequest request) {
        TxnOffsetCommitRequestData data = request.data();
        context.getPermissions().requireTransactionalId(data.transactionalId(), AclOperation.WRITE);
        TransactionService transactions =
                access.accessGroup(context, data.groupId(), AclOperation.READ).getTransactions();
        TransactionalWrite write = new TransactionalWrite(
                data.transactionalId(), request.version() >= TransactionalCommits.FIRST_IMPLICIT_ADD_VERSION);
        ProducerIdentity producer = new ProducerIdentity(data.producerId(), data.producerEpoch());
        return commitAllowedTopics(
                        context,
                        TransactionalCommits.convertRequest(data),
                        allowed -> context.closeIfAbandoned(
                                transactions.stageOffsets(write, producer, allowed, context.connectionNanos())))
                .thenApply(TransactionalCommits::convertResponse)
                .exceptionally(failure -> {
                    throw TransactionalCommits.translateRefusal(Failures.convertToRefusal(failure));
                });
    }

    private CompletableFuture<OffsetCommitResponseData> commitAllowedTopics(
            RequestContext context,
            OffsetCommitRequestData data,
            Function<OffsetCommitRequestData, CompletableFuture<OffsetCommitResponseData>> committer) {
        // The client may know a new topic or partition before this broker does.
        return metadata.refreshImageUnless(
                        image -> data.topics().stream().allMatch(topic -> hasPartitions(image, topic)))
                .thenCompose(image -> {
                    List<OffsetCommitResponseData.OffsetCommitResponseTopic> refusedTopics = new ArrayList<>();
                    List<OffsetCommitRequestData.OffsetCommitRequestTopic> allowedTopics = new ArrayList<>();
                    for (var topic : data.topics()) {
                        Errors error = checkTopic(context, image, topic.topicId(), topic.name(), AclOperation.READ);
                        if (error == Errors.NONE) {
                            allowedTopics.add(topic);
                        } else {
                            refusedTopics.add(new OffsetCommitResponseData.OffsetCommitResponseTopic()
                                    .setTopicId(topic.topicId())
                                    .setName(topic.name())
                                    .setPartitions(topic.partitions().stream()
                                            .map(partition ->
                                                    new OffsetCommitResponseData.OffsetCommitResponsePartition()
                                                            .setPartitionIndex(partition.partitionIndex())
                                                            .setErrorCode(error.code()))
                                            .toList()));
                        }
                    }
                    // The response to a failure is built from data, so data must keep the refused topics.
                    return committer
                            .apply(
                                    refusedTopics.isEmpty()
                                            ? data
                                            : data.duplicate().setTopics(allowedTopics))
                            .thenApply(response -> {
                                response.topics().addAll(refusedTopics);
                                return response;
                            });
                });
    }

    public CompletableFuture<OffsetFetchResponseData> fetchOffsets(RequestContext context, OffsetFetchRequest request) {
        MetadataImage image = metadata.getImage();
        AtomicInteger offsetCount = new AtomicInteger();
        return GroupRequests.runForEach(
                        context,
                        request.groups(),
                        group -> {
                            if (offsetCount.get() > MAX_FETCHED_OFFSET_COUNT) {
                                throw new RequestException(
                                        Errors.INVALID_REQUEST,
                                        "The response has more than %d offsets".formatted(MAX_FETCHED_OFFSET_COUNT));
                            }
                            GroupCoordinator coordinator =
                                    access.accessGroup(context, group.groupId(), AclOperation.DESCRIBE);
                            return (Link.OFFSETS_CLIENT_ID.equals(
                                                    context.header().clientId())
                                            ? coordinator.fetchImportedOffsets(group)
                                            : coordinator.fetchOffsets(group, request.requireStable()))
                                    .thenApplyAsync(
                                            result -> {
                                                result.topics()
                                                        .forEach(topic -> offsetCount.addAndGet(topic.partitions()
                                                                .size()));
                                                return DeletedTopicErrors.allowPartialRetry(
                                                        context,
                                                        image,
                                                        hideOffsets(context, image, result, group.topics() == null));
                                            },
                                            context.loop());
                        },
                        (group, code, _) ->
                                OffsetFetchResponse.groupError(group, Errors.forCode(code), request.version()))
                .thenApply(results -> new OffsetFetchResponse.Builder(results)
                        .build(request.version())
                        .data());
    }

    public CompletableFuture<OffsetDeleteResponseData> deleteOffsets(
            RequestContext context, OffsetDeleteRequest request) {
        GroupCoordinator coordinator =
                access.accessGroup(context, request.data().groupId(), AclOperation.DELETE);
        List<OffsetDeleteRequestData.OffsetDeleteRequestTopic> allowedTopics = new ArrayList<>();
        List<OffsetDeleteResponseData.OffsetDeleteResponseTopic> refusedTopics = new ArrayList<>();
        for (var topic : request.data().topics()) {
            if (context.getPermissions().authorizeTopic(topic.name(), AclOperation.READ)) {
                allowedTopics.add(topic);
            } else {
                var result = new OffsetDeleteResponseData.OffsetDeleteResponseTopic().setName(topic.name());
                KeyedEntries.addIndexedEntries(
                        result.partitions(),
                        topic.partitions().stream()
                                .map(partition -> new OffsetDeleteResponsePartition()
                                        .setPartitionIndex(partition.partitionIndex())
                                        .setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code()))
                                .toList(),
                        OffsetDeleteResponsePartition::partitionIndex,
                        OffsetDeleteResponsePartition::setPartitionIndex);
                refusedTopics.add(result);
            }
        }
        // The client may know a new topic or partition before this broker does.
        return metadata.refreshImage()
                .thenCompose(_ -> coordinator.deleteOffsets(
                        request.data().groupId(), allowedTopics, GroupRequests.createSender(context)))
                .thenApplyAsync(
                        results -> {
                            OffsetDeleteResponseData response = new OffsetDeleteResponseData();
                            KeyedEntries.addNamedEntries(
                                    response.topics(),
                                    Stream.concat(results.stream(), refusedTopics.stream())
                                            .toList(),
                                    OffsetDeleteResponseTopic::name,
                                    OffsetDeleteResponseTopic::setName);
                            return response;
                        },
                        context.loop());
    }

    /** Replaces the offsets of the topics that the client may not describe by an error, or omits them if it did not name them. */
    private static OffsetFetchResponseData.OffsetFetchResponseGroup hideOffsets(
            RequestContext context,
            MetadataImage image,
            OffsetFetchResponseData.OffsetFetchResponseGroup group,
            boolean allTopics) {
        List<OffsetFetchResponseData.OffsetFetchResponseTopics> topics = new ArrayList<>();
        for (var topic : group.topics()) {
            Errors error = checkTopic(
                    context, image, allTopics ? Uuid.ZERO_UUID : topic.topicId(), topic.name(), AclOperation.DESCRIBE);
            if (error == Errors.NONE) {
                topics.add(topic);
            } else if (!allTopics) {
                topics.add(topic.setPartitions(topic.partitions().stream()
                        .map(partition -> new OffsetFetchResponseData.OffsetFetchResponsePartitions()
                                .setPartitionIndex(partition.partitionIndex())
                                .setCommittedOffset(OffsetFetchResponse.INVALID_OFFSET)
                                .setErrorCode(error.code()))
                        .toList()));
            }
        }
        return group.setTopics(topics);
    }

    /** An unknown id is refused here, because the coordinator's shard may have a newer image that contains it. */
    private static Errors checkTopic(
            RequestContext context, MetadataImage image, Uuid topicId, String name, AclOperation operation) {
        Topic topic = OffsetRequests.findTopic(image, topicId, name);
        if (topic == null && !topicId.equals(Uuid.ZERO_UUID)) {
            return Errors.UNKNOWN_TOPIC_ID;
        }
        return context.getPermissions().authorizeTopic(topic == null ? name : topic.name(), operation)
                ? Errors.NONE
                : Errors.TOPIC_AUTHORIZATION_FAILED;
    }

    private static boolean hasPartitions(
            MetadataImage image, OffsetCommitRequestData.OffsetCommitRequestTopic requestTopic) {
        Topic topic = OffsetRequests.findTopic(image, requestTopic.topicId(), requestTopic.name());
        return topic != null
                && requestTopic.partitions().stream()
                        .allMatch(partition -> ImageQueries.hasPartition(topic, partition.partitionIndex()));
    }
}
