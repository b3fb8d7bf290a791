package io.tierlog.coordinator.state;

import io.tierlog.common.KeyedEntries;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.TopicIds;
import io.tierlog.coordinator.consumer.ConsumerGroup;
import io.tierlog.coordinator.log.GroupRecord;
import io.tierlog.coordinator.log.GroupRecord.CommittedOffset;
import io.tierlog.coordinator.log.StateLog;
import io.tierlog.coordinator.membership.GroupConfig;
import io.tierlog.coordinator.membership.Membership;
import io.tierlog.coordinator.membership.StateBudget;
import io.tierlog.coordinator.participant.ProducerIdentity;
import io.tierlog.metadata.Link;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponsePartition;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponseTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.jspecify.annotations.Nullable;

/** Commits, reads and deletes offsets. They are kept by topic id, so a re-created topic inherits none. */
public final class OffsetRequests {
    /**
     * RD_KAFKA_OFFSET_STORED. If its assignment has changed, librdkafka uses the offset beside UNSTABLE_OFFSET_COMMIT as the start
     * position: with -1 it applies {@code auto.offset.reset}, and with this value it requests the committed offset again.
     */
    private static final long LIBRDKAFKA_STORED_OFFSET = -1000;

    private final GroupTable table;
    private final StagedOffsets stagedOffsets;
    private final CommitConnections connections;
    private final CommitUploads uploads;
    private final GroupConfig config;
    private final StateBudget budget;
    private final Supplier<MetadataImage> imageSupplier;
    private final LongSupplier timeSupplier;
    private final Consumer<GroupRecord> recordWriter;

    public OffsetRequests(
            GroupTable table,
            StagedOffsets stagedOffsets,
            CommitConnections connections,
            CommitUploads uploads,
            GroupConfig config,
            StateBudget budget,
            Supplier<MetadataImage> imageSupplier,
            LongSupplier timeSupplier,
            Consumer<GroupRecord> recordWriter) {
        this.table = table;
        this.stagedOffsets = stagedOffsets;
        this.connections = connections;
        this.uploads = uploads;
        this.config = config;
        this.budget = budget;
        this.imageSupplier = imageSupplier;
        this.timeSupplier = timeSupplier;
        this.recordWriter = recordWriter;
    }

    /** Like {@link #commitOffsets} without a producer, and waits for the bucket if one of the topics has {@code remote.ack.enable}. */
    public CompletableFuture<OffsetCommitResponseData> commitDurably(
            OffsetCommitRequestData request, CommitSender sender, StateLog log) {
        if (!sender.isLink() && uploads.mayBeRetry(request, sender) && changesCommittedOffset(request)) {
            // librdkafka repeats a commit behind later ones. An intended rewind succeeds when a retry is no longer
            // possible.
            throw new RequestException(
                    Errors.COORDINATOR_LOAD_IN_PROGRESS,
                    "The commit for groupId=%s may be the retry of one that a later commit has replaced"
                            .formatted(request.groupId()));
        }
        OffsetCommitResponseData response = commitOffsets(request, sender);
        if (request.topics().stream()
                .map(topic -> findTopic(imageSupplier.get(), topic.topicId(), topic.name()))
                .noneMatch(topic -> topic != null && topic.config().remoteAckEnabled())) {
            return CompletableFuture.completedFuture(response);
        }
        Runnable endWait = uploads.startWait();
        return awaitUpload(request.groupId(), log, () -> selectUploadError(request))
                .whenComplete((_, failure) -> {
                    endWait.run();
                    if (failure != null) {
                        uploads.recordFailure(request, sender);
                    }
                })
                .thenApply(_ -> response);
    }

    private boolean changesCommittedOffset(OffsetCommitRequestData request) {
        Group group = table.findGroup(request.groupId());
        return group != null
                && request.topics().stream().anyMatch(requestTopic -> {
                    Topic topic = findTopic(imageSupplier.get(), requestTopic.topicId(), requestTopic.name());
                    return topic != null
                            && requestTopic.partitions().stream().anyMatch(partition -> {
                                CommittedOffset current = group.getOffsets()
                                        .findOffset(new PartitionId(topic.topicId(), partition.partitionIndex()));
                                return current != null && current.offset() != partition.committedOffset();
                            });
                });
    }

    /** See {@link CommitUploads#selectHeartbeatIntervalMs}. */
    public int selectHeartbeatIntervalMs(int intervalMs) {
        return uploads.selectHeartbeatIntervalMs(intervalMs);
    }

    /**
     * Runs {@code deletion}, and waits for the bucket if any topic has {@code remote.ack.enable}: a repeated deletion no longer finds
     * the offsets that the first attempt has removed. GROUP_ID_NOT_FOUND waits too, because it confirms such an attempt.
     */
    public <T> CompletableFuture<T> deleteDurably(String groupId, StateLog log, Supplier<T> deletion) {
        CompletableFuture<T> result = new CompletableFuture<>();
        try {
            result.complete(deletion.get());
        } catch (RequestException refusal) {
            if (refusal.getError() != Errors.GROUP_ID_NOT_FOUND) {
                throw refusal;
            }
            result.completeExceptionally(refusal);
        }
        return imageSupplier.get().hasRemoteAckTopic()
                ? awaitUpload(groupId, log, () -> Errors.COORDINATOR_LOAD_IN_PROGRESS)
                        .thenCompose(_ -> result)
                : result;
    }

    private static CompletableFuture<Void> awaitUpload(String groupId, StateLog log, Supplier<Errors> errorSelector) {
        return log.awaitSharedUpload().exceptionally(failure -> {
            throw new RequestException(
                    errorSelector.get(),
                    "The offsets of groupId=%s have not reached the object store: %s"
                            .formatted(groupId, failure.getMessage()));
        });
    }

    /**
     * Returns an error after which a client keeps its connection. The Java consumer repeats its commit before a rebalance for as long
     * as the error is retriable, so a rebalancing member gets the one that its protocol reports as {@code CommitFailedException}.
     */
    private Errors selectUploadError(OffsetCommitRequestData request) {
        Membership membership = table.findMembership(request.groupId());
        if (membership == null || !membership.isRebalancing(request.memberId())) {
            return Errors.COORDINATOR_LOAD_IN_PROGRESS;
        }
        return membership instanceof ConsumerGroup ? Errors.UNKNOWN_MEMBER_ID : Errors.ILLEGAL_GENERATION;
    }

    /** Commits the offsets at once or, if {@code sender} has a producer, stages them for its open transaction. */
    public OffsetCommitResponseData commitOffsets(OffsetCommitRequestData request, CommitSender sender) {
        ProducerIdentity producer = sender.producer();
        Membership membership = table.findMembership(request.groupId());
        OffsetCommitResponseData response = new OffsetCommitResponseData();
        List<CommittedOffset> offsets = new ArrayList<>();
        Predicate<PartitionId> isSuccessor = membership instanceof ConsumerGroup group
                ? group.selectSuccessorPartitions(request.memberId())
                : _ -> false;
        for (var requestTopic : request.topics()) {
            Topic topic = findTopic(imageSupplier.get(), requestTopic.topicId(), requestTopic.name());
            var responseTopic = new OffsetCommitResponseTopic()
                    .setTopicId(requestTopic.topicId())
                    .setName(requestTopic.name());
            response.topics().add(responseTopic);
            for (var partition : requestTopic.partitions()) {
                String metadata = partition.committedMetadata() == null
                                || partition.committedMetadata().isEmpty()
                        ? ""
                        : partition.committedMetadata();
                Errors error = Errors.NONE;
                if (topic == null || !hasPartition(topic, partition.partitionIndex())) {
                    error = topic == null && usesTopicId(requestTopic.topicId())
                            ? Errors.UNKNOWN_TOPIC_ID
                            : Errors.UNKNOWN_TOPIC_OR_PARTITION;
                } else if (!topic.followsSource() && sender.isLink()) {
                    // A delayed copy of the source's offsets must not replace a commit from after the promotion.
                    error = Errors.POLICY_VIOLATION;
                } else if (metadata.length() > config.maxOffsetMetadataLength()) {
                    error = Errors.OFFSET_METADATA_TOO_LARGE;
                } else if (isSuccessor.test(new PartitionId(topic.topicId(), partition.partitionIndex()))) {
                    // The Java consumer does not repeat its commit before a revocation after this error.
                    error = producer == null ? Errors.UNKNOWN_TOPIC_OR_PARTITION : Errors.ILLEGAL_GENERATION;
                } else if (membership instanceof ConsumerGroup members
                        && members.isHeldByOtherMember(
                                request, new PartitionId(topic.topicId(), partition.partitionIndex()))) {
                    error = producer == null ? Errors.STALE_MEMBER_EPOCH : Errors.ILLEGAL_GENERATION;
                } else {
                    offsets.add(new CommittedOffset(
                            new PartitionId(topic.topicId(), partition.partitionIndex()),
                            partition.committedOffset(),
                            partition.committedLeaderEpoch(),
                            metadata));
                }
                responseTopic
                        .partitions()
                        .add(new OffsetCommitResponsePartition()
                                .setPartitionIndex(partition.partitionIndex())
                                .setErrorCode(error.code()));
            }
        }
        if (!offsets.isEmpty() && producer != null) {
            validateTransactionalMember(request, offsets);
            checkCapacity(request, offsets, 0);
            connections.admitCommit(table.findGroup(request.groupId()), request, sender, offsets);
            stagedOffsets.stageOffsets(request.groupId(), producer, offsets);
        } else if (!offsets.isEmpty() && sender.isLink()) {
            importOffsets(request, sender, offsets);
        } else if (!offsets.isEmpty()) {
            validateMember(request, offsets);
            checkCapacity(request, offsets, 0);
            connections.admitCommit(table.findGroup(request.groupId()), request, sender, offsets);
            storeCommit(request.groupId(), offsets);
        }
        return response;
    }

    /** Commits those offsets of a link's source that have changed there since the last import, so that a change here stays. */
    private void importOffsets(OffsetCommitRequestData request, CommitSender sender, List<CommittedOffset> offsets) {
        Group group = table.findGroup(request.groupId());
        OffsetTable imported = group == null ? new OffsetTable() : group.getImportedOffsets();
        OffsetTable current = group == null ? new OffsetTable() : group.getOffsets();
        List<CommittedOffset> changes = offsets.stream()
                .filter(offset -> !offset.equals(imported.findOffset(offset.partitionId())))
                .toList();
        if (changes.isEmpty()) {
            return;
        }
        List<CommittedOffset> commits = changes.stream()
                .filter(offset -> {
                    CommittedOffset own = current.findOffset(offset.partitionId());
                    // Before the first import, a higher offset is that of a consumer which has moved already.
                    return own == null
                            || (imported.findOffset(offset.partitionId()) == null
                                    ? offset.offset() > own.offset()
                                    : offset.offset() != own.offset()
                                            || !offset.metadata().equals(own.metadata()));
                })
                .toList();
        if (!commits.isEmpty()) {
            validateMember(request, commits);
        }
        checkCapacity(request, commits, imported.estimateGrowthBytes(changes));
        connections.admitCommit(group, request, sender, changes);
        if (!commits.isEmpty()) {
            storeCommit(request.groupId(), commits);
        }
        var record = new GroupRecord.OffsetsImported(request.groupId(), changes);
        table.applyImport(record);
        recordWriter.accept(record);
    }

    private void storeCommit(String groupId, List<CommittedOffset> offsets) {
        var record = new GroupRecord.OffsetsCommitted(groupId, timeSupplier.getAsLong(), offsets);
        stagedOffsets.cancelOffsets(groupId, offsets.stream().map(CommittedOffset::partitionId));
        table.applyCommit(record);
        recordWriter.accept(record);
    }

    /** With {@code requireStable}, a partition for which an open transaction has an offset gets a retriable error. */
    public OffsetFetchResponseGroup fetchOffsets(OffsetFetchRequestGroup request, boolean requireStable) {
        return fetchOffsets(request, requireStable, Group::getOffsets);
    }

    /** See {@link Link#OFFSETS_CLIENT_ID}. */
    public OffsetFetchResponseGroup fetchImportedOffsets(OffsetFetchRequestGroup request) {
        return fetchOffsets(request, false, Group::getImportedOffsets);
    }

    private OffsetFetchResponseGroup fetchOffsets(
            OffsetFetchRequestGroup request, boolean requireStable, Function<Group, OffsetTable> tableSelector) {
        MetadataImage image = imageSupplier.get();
        Group group = table.findGroup(request.groupId());
        if (request.memberId() != null
                && request.memberEpoch() >= 0
                && table.findMembership(request.groupId()) instanceof ConsumerGroup members) {
            members.validateOffsetFetch(request.memberId(), request.memberEpoch());
        }

        OffsetFetchResponseGroup response = new OffsetFetchResponseGroup().setGroupId(request.groupId());
        Map<String, List<Topic>> deletedTopicsByName = null;
        for (OffsetFetchRequestTopics requestTopic : request.topics() != null
                ? request.topics()
                : listTopics(
                        group,
                        requireStable ? stagedOffsets.listStagedPartitions(request.groupId()) : Set.of(),
                        image)) {
            Topic topic = findTopic(image, requestTopic.topicId(), requestTopic.name());
            var responseTopic = new OffsetFetchResponseTopics()
                    .setTopicId(requestTopic.topicId())
                    .setName(requestTopic.name());
            response.topics().add(responseTopic);
            List<Topic> deletedTopics = List.of();
            if (group != null && topic == null && !usesTopicId(requestTopic.topicId())) {
                if (deletedTopicsByName == null) {
                    deletedTopicsByName = image.topics().values().stream()
                            .filter(Topic::isDeleted)
                            .collect(Collectors.groupingBy(Topic::getOriginalName));
                }
                deletedTopics = deletedTopicsByName.getOrDefault(requestTopic.name(), List.of());
            }
            for (int index : requestTopic.partitionIndexes()) {
                CommittedOffset offset = group == null || topic == null
                        ? null
                        : tableSelector.apply(group).findOffset(new PartitionId(topic.topicId(), index));
                var partition = new OffsetFetchResponsePartitions()
                        .setPartitionIndex(index)
                        .setCommittedOffset(OffsetFetchResponse.INVALID_OFFSET);
                if (requireStable
                        && topic != null
                        && stagedOffsets.hasStagedOffset(request.groupId(), new PartitionId(topic.topicId(), index))) {
                    markUnstable(partition);
                } else if (offset != null) {
                    partition
                            .setCommittedOffset(offset.offset())
                            .setCommittedLeaderEpoch(offset.leaderEpoch())
                            .setMetadata(offset.metadata());
                } else if (topic == null && usesTopicId(requestTopic.topicId())) {
                    partition.setErrorCode(Errors.UNKNOWN_TOPIC_ID.code());
                } else if (group != null && hasOffset(group, deletedTopics, index)) {
                    // An undelete makes the offset valid again, and a new topic of that name does not.
                    markUnstable(partition);
                }
                responseTopic.partitions().add(partition);
            }
        }
        return response;
    }

    public List<OffsetDeleteResponseTopic> deleteOffsets(
            String groupId, List<OffsetDeleteRequestTopic> topics, CommitSender sender) {
        connections.admitDeletion(table.findGroup(groupId), groupId, sender);
        Group group = table.requireGroup(groupId);
        Set<String> subscribedTopics = group.getMembership()
                .findSubscribedTopics()
                .orElseThrow(() -> new RequestException(
                        Errors.NON_EMPTY_GROUP, "groupId=%s has members whose topics are unknown".formatted(groupId)));

        List<PartitionId> partitionIds = new ArrayList<>();
        List<OffsetDeleteResponseTopic> responseTopics = new ArrayList<>();
        for (var requestTopic : topics) {
            Topic topic = imageSupplier.get().getTopic(requestTopic.name());
            var responseTopic = new OffsetDeleteResponseTopic().setName(requestTopic.name());
            responseTopics.add(responseTopic);
            List<OffsetDeleteResponsePartition> results = new ArrayList<>();
            for (var partition : requestTopic.partitions()) {
                Errors error = Errors.NONE;
                if (topic == null || !hasPartition(topic, partition.partitionIndex())) {
                    error = Errors.UNKNOWN_TOPIC_OR_PARTITION;
                } else if (subscribedTopics.contains(topic.name())) {
                    error = Errors.GROUP_SUBSCRIBED_TO_TOPIC;
                } else {
                    partitionIds.add(new PartitionId(topic.topicId(), partition.partitionIndex()));
                }
                results.add(new OffsetDeleteResponsePartition()
                        .setPartitionIndex(partition.partitionIndex())
                        .setErrorCode(error.code()));
            }
            KeyedEntries.addIndexedEntries(
                    responseTopic.partitions(),
                    results,
                    OffsetDeleteResponsePartition::partitionIndex,
                    OffsetDeleteResponsePartition::setPartitionIndex);
        }

        stagedOffsets.cancelOffsets(groupId, partitionIds.stream());
        group.removeOffsets(partitionIds);
        recordWriter.accept(new GroupRecord.OffsetsDeleted(groupId, partitionIds));
        return responseTopics;
    }

    /** Like {@link AdminRequests#deleteGroup}, and also cancels the group's staged offsets. */
    public String deleteGroup(String groupId, CommitSender sender) {
        connections.admitDeletion(table.findGroup(groupId), groupId, sender);
        AdminRequests.deleteGroup(table, groupId);
        stagedOffsets.cancelOffsets(groupId, stagedOffsets.listStagedPartitions(groupId).stream());
        return groupId;
    }

    /** Returns the topic that a request names by id or, if {@code topicId} is zero, by name. */
    public static @Nullable Topic findTopic(MetadataImage image, Uuid topicId, String name) {
        return usesTopicId(topicId)
                ? image.getTopicByClientId(TopicIds.convertFromKafkaId(topicId))
                : image.getTopic(name);
    }

    /** A producer that names no generation is fenced only by its epoch. A member may commit while assignments are distributed. */
    private void validateTransactionalMember(OffsetCommitRequestData request, List<CommittedOffset> offsets) {
        try {
            if (request.generationIdOrMemberEpoch() >= 0 || !request.memberId().isEmpty()) {
                validateMember(request, offsets);
            }
        } catch (RequestException refusal) {
            if (refusal.getError() != Errors.REBALANCE_IN_PROGRESS) {
                throw refusal;
            }
        }
    }

    private void validateMember(OffsetCommitRequestData request, List<CommittedOffset> offsets) {
        Group group = table.findGroup(request.groupId());
        // Administrators and consumers without a subscription commit without a generation, and only while there is no
        // member.
        boolean fromMember = request.generationIdOrMemberEpoch() >= 0;
        if (group != null && (fromMember || group.getMembership().getMemberCount() > 0)) {
            group.getMembership()
                    .validateCommit(
                            request,
                            offsets.stream().map(CommittedOffset::partitionId).toList());
        } else if (fromMember) {
            throw new RequestException(
                    Errors.UNKNOWN_MEMBER_ID, "groupId=%s does not exist".formatted(request.groupId()));
        }
    }

    private void checkCapacity(
            OffsetCommitRequestData request, List<CommittedOffset> offsets, long importedGrowthBytes) {
        Group group = table.findGroup(request.groupId());
        OffsetTable current = group == null ? new OffsetTable() : group.getOffsets();
        budget.checkCapacity(
                request.groupId(),
                current.isEmpty() ? StateBudget.Growth.FIRST_OFFSETS : StateBudget.Growth.FURTHER_OFFSETS,
                current.estimateGrowthBytes(offsets)
                        + importedGrowthBytes
                        + (group == null ? Group.estimateEmptyBytes(request.groupId()) : 0),
                Errors.INVALID_COMMIT_OFFSET_SIZE);
    }

    private static List<OffsetFetchRequestTopics> listTopics(
            @Nullable Group group, Set<PartitionId> stagedPartitions, MetadataImage image) {
        Set<PartitionId> partitionIds = new TreeSet<>(stagedPartitions);
        if (group != null) {
            group.getOffsets().listOffsets().forEach(offset -> partitionIds.add(offset.partitionId()));
        }
        List<OffsetFetchRequestTopics> topics = new ArrayList<>();
        TopicIds.groupByTopic(partitionIds).forEach((topicId, indexes) -> {
            Topic topic = image.getVisibleTopic(topicId);
            if (topic != null) {
                topics.add(new OffsetFetchRequestTopics()
                        .setTopicId(TopicIds.convertToKafkaId(topic.getClientTopicId()))
                        .setName(topic.name())
                        .setPartitionIndexes(indexes));
            }
        });
        return topics;
    }

    private static void markUnstable(OffsetFetchResponsePartitions partition) {
        partition.setErrorCode(Errors.UNSTABLE_OFFSET_COMMIT.code()).setCommittedOffset(LIBRDKAFKA_STORED_OFFSET);
    }

    private static boolean hasOffset(Group group, List<Topic> topics, int index) {
        return topics.stream()
                .anyMatch(topic -> hasPartition(topic, index)
                        && group.getOffsets().findOffset(new PartitionId(topic.topicId(), index)) != null);
    }

    private static boolean usesTopicId(Uuid topicId) {
        return !topicId.equals(Uuid.ZERO_UUID);
    }

    private static boolean hasPartition(Topic topic, int index) {
        return index >= 0 && index < topic.partitions().size();
    }
}
