package io.tierlog.coordinator;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Threads;
import io.tierlog.common.io.Worker;
import io.tierlog.coordinator.membership.RequestOrigin;
import io.tierlog.coordinator.membership.StateBudget;
import io.tierlog.coordinator.state.AdminRequests;
import io.tierlog.coordinator.state.CommitSender;
import io.tierlog.coordinator.state.MembershipRequests;
import io.tierlog.coordinator.state.OffsetRequests;
import io.tierlog.coordinator.transaction.TransactionMetrics;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponseTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The consumer groups of one broker. Thread-safe: each request runs on the shard that owns the group's partition of the
 * offsets topic. The futures complete on that shard, and fail with {@link RequestException}.
 */
public final class GroupCoordinator {
    private final int brokerId;
    private final List<ShardCoordinator> shardCoordinators = new ArrayList<>();

    /** The offsets topic in the image of some shard. Its id and its partition count never change. */
    private volatile @Nullable Topic offsetsTopic;

    private GroupCoordinator(int brokerId) {
        this.brokerId = brokerId;
    }

    /** Starts coordinating; {@code shards} is in shard order. The coordinator stops with their event loops. */
    public static GroupCoordinator start(
            NodeEnvironment environment,
            CoordinatorConfig config,
            int brokerId,
            List<? extends CoordinatorHost> shards) {
        GroupCoordinator coordinator = new GroupCoordinator(brokerId);
        CoordinatorMetrics metrics = new CoordinatorMetrics(environment.metrics());
        StateBudget budget = new StateBudget(config.maxBrokerStateBytes(), metrics::recordCapacityRefusal);
        metrics.addBudget(budget);
        TransactionMetrics transactionMetrics = TransactionMetrics.create(environment.metrics());
        Worker patternWorker = environment.threads().createWorker("group-pattern", 1, Threads.Priority.BACKGROUND);
        Worker encoder = environment.threads().createWorker("group-encoder", 1, Threads.Priority.LIVE);
        for (CoordinatorHost shard : shards) {
            int shardIndex = coordinator.shardCoordinators.size();
            ShardCoordinator shardCoordinator = new ShardCoordinator(
                    brokerId,
                    shard.getEventLoop(),
                    partitionId -> partitionId.getShardIndex(shards.size()) == shardIndex,
                    leadership -> new PartitionCoordinator(
                            shard.getEventLoop(),
                            leadership,
                            environment.random(),
                            metrics,
                            failureHandler -> new LoadedPartition(
                                    environment,
                                    config,
                                    shard,
                                    leadership,
                                    budget,
                                    patternWorker,
                                    encoder,
                                    metrics,
                                    transactionMetrics,
                                    failureHandler)));
            coordinator.shardCoordinators.add(shardCoordinator);
            Runnable imageListener = () -> coordinator.applyImage(shard.getImage(), shardCoordinator);
            shard.getEventLoop().execute(() -> {
                shard.addImageListener(imageListener);
                imageListener.run();
            });
        }
        return coordinator;
    }

    public CompletableFuture<JoinGroupResponseData> joinGroup(RequestOrigin origin, JoinGroupRequestData request) {
        return submitRequest(
                request.groupId(),
                GroupOperation.createDeferred(groups -> MembershipRequests.joinGroup(groups.table(), origin, request)));
    }

    /** During a load the response is REBALANCE_IN_PROGRESS, since clients do not retry this request. */
    public CompletableFuture<SyncGroupResponseData> syncGroup(SyncGroupRequestData request) {
        return answerDuringLoad(
                submitRequest(
                        request.groupId(),
                        GroupOperation.createDeferred(groups -> MembershipRequests.syncGroup(groups.table(), request))),
                () -> new SyncGroupResponseData().setErrorCode(Errors.REBALANCE_IN_PROGRESS.code()));
    }

    /** During a load a heartbeat succeeds, since some clients would leave the group. It grants nothing: commits are checked. */
    public CompletableFuture<HeartbeatResponseData> handleHeartbeat(HeartbeatRequestData request) {
        return answerDuringLoad(
                submitRequest(
                        request.groupId(),
                        GroupOperation.createWrite(
                                groups -> MembershipRequests.handleHeartbeat(groups.table(), request))),
                HeartbeatResponseData::new);
    }

    /** Removes the members of {@code request}, which has the form of version 3 or later. */
    public CompletableFuture<LeaveGroupResponseData> leaveGroup(LeaveGroupRequestData request) {
        return submitRequest(
                request.groupId(),
                GroupOperation.createWrite(groups -> MembershipRequests.leaveGroup(groups.table(), request)));
    }

    public CompletableFuture<ConsumerGroupHeartbeatResponseData> handleConsumerHeartbeat(
            RequestOrigin origin, ConsumerGroupHeartbeatRequestData request) {
        return handleConsumerHeartbeat(origin, request, false);
    }

    /** {@code intervalIsTimeout} tells whether the client may use the heartbeat interval as the timeout of a heartbeat. */
    public CompletableFuture<ConsumerGroupHeartbeatResponseData> handleConsumerHeartbeat(
            RequestOrigin origin, ConsumerGroupHeartbeatRequestData request, boolean intervalIsTimeout) {
        return submitRequest(request.groupId(), GroupOperation.createWrite(groups -> {
            var response = MembershipRequests.handleConsumerHeartbeat(groups.table(), origin, request);
            return intervalIsTimeout
                    ? response.setHeartbeatIntervalMs(
                            groups.offsets().selectHeartbeatIntervalMs(response.heartbeatIntervalMs()))
                    : response;
        }));
    }

    /** After NETWORK_EXCEPTION, the caller must close the connection of {@code sender}. */
    public CompletableFuture<OffsetCommitResponseData> commitOffsets(
            OffsetCommitRequestData request, CommitSender sender) {
        return submitRequest(
                request.groupId(),
                GroupOperation.createDeferred(groups -> groups.offsets().commitDurably(request, sender, groups.log())));
    }

    public CompletableFuture<OffsetFetchResponseData.OffsetFetchResponseGroup> fetchOffsets(
            OffsetFetchRequestData.OffsetFetchRequestGroup request) {
        return fetchOffsets(request, false);
    }

    /** See {@link OffsetRequests#fetchOffsets}. */
    public CompletableFuture<OffsetFetchResponseData.OffsetFetchResponseGroup> fetchOffsets(
            OffsetFetchRequestData.OffsetFetchRequestGroup request, boolean requireStable) {
        return submitRequest(
                request.groupId(),
                GroupOperation.createRead(groups -> groups.offsets().fetchOffsets(request, requireStable)));
    }

    /** See {@link OffsetRequests#fetchImportedOffsets}. */
    public CompletableFuture<OffsetFetchResponseData.OffsetFetchResponseGroup> fetchImportedOffsets(
            OffsetFetchRequestData.OffsetFetchRequestGroup request) {
        return submitRequest(
                request.groupId(),
                GroupOperation.createRead(groups -> groups.offsets().fetchImportedOffsets(request)));
    }

    public CompletableFuture<List<OffsetDeleteResponseTopic>> deleteOffsets(
            String groupId, List<OffsetDeleteRequestTopic> topics, CommitSender sender) {
        return submitDeletion(groupId, offsets -> offsets.deleteOffsets(groupId, topics, sender));
    }

    public CompletableFuture<DescribeGroupsResponseData.DescribedGroup> describeGroup(String groupId) {
        return submitRequest(
                groupId, GroupOperation.createRead(groups -> AdminRequests.describeGroup(groups.table(), groupId)));
    }

    public CompletableFuture<ConsumerGroupDescribeResponseData.DescribedGroup> describeConsumerGroup(String groupId) {
        return submitRequest(
                groupId,
                GroupOperation.createRead(groups -> AdminRequests.describeConsumerGroup(groups.table(), groupId)));
    }

    public CompletableFuture<String> deleteGroup(String groupId, CommitSender sender) {
        return submitDeletion(groupId, offsets -> offsets.deleteGroup(groupId, sender));
    }

    private <T> CompletableFuture<T> submitDeletion(String groupId, Function<OffsetRequests, T> deletion) {
        return submitRequest(
                groupId,
                GroupOperation.createDeferred(groups ->
                        groups.offsets().deleteDurably(groupId, groups.log(), () -> deletion.apply(groups.offsets()))));
    }

    /** Lists the groups of the partitions that this broker leads. It fails with a retriable error rather than omit any. */
    public CompletableFuture<List<ListedGroup>> listGroups() {
        return readAllPartitions(groups -> AdminRequests.listGroups(groups.table()));
    }

    public TransactionService getTransactions() {
        return new TransactionService(this);
    }

    <T> CompletableFuture<List<T>> readAllPartitions(Function<LoadedGroups, List<T>> read) {
        Topic topic = offsetsTopic;
        CompletableFuture<List<T>> result = CompletableFuture.completedFuture(List.of());
        for (int index = 0; topic != null && index < topic.partitions().size(); index++) {
            int leaderId = topic.partitions().get(index).state().leaderId();
            // No other broker lists the groups of a partition without a leader either.
            if (leaderId == brokerId || leaderId == PartitionState.NO_LEADER) {
                result = result.thenCombine(
                        submitRequest(new PartitionId(topic.topicId(), index), GroupOperation.createRead(read)),
                        (first, second) ->
                                Stream.concat(first.stream(), second.stream()).toList());
            }
        }
        // Clients send ListGroups to every broker, and do not retry it on NOT_COORDINATOR.
        return result.exceptionallyCompose(failure -> CompletableFuture.failedFuture(new RequestException(
                Errors.COORDINATOR_LOAD_IN_PROGRESS, "Some groups are unavailable: " + failure.getMessage())));
    }

    private static <T> CompletableFuture<T> answerDuringLoad(CompletableFuture<T> response, Supplier<T> answer) {
        return response.exceptionallyCompose(failure ->
                failure instanceof RequestException refusal && refusal.getError() == Errors.COORDINATOR_LOAD_IN_PROGRESS
                        ? CompletableFuture.completedFuture(answer.get())
                        : CompletableFuture.failedFuture(failure));
    }

    private void applyImage(MetadataImage image, ShardCoordinator shardCoordinator) {
        Topic topic = image.getTopic(Topic.OFFSETS_TOPIC_NAME);
        if (topic != null) {
            offsetsTopic = topic;
            shardCoordinator.updateCoordinators(topic);
        }
    }

    <T> CompletableFuture<T> submitRequest(String groupId, GroupOperation<T> operation) {
        Topic topic = offsetsTopic;
        try {
            if (topic == null) {
                throw new RequestException(
                        Errors.NOT_COORDINATOR, "Topic %s does not exist yet".formatted(Topic.OFFSETS_TOPIC_NAME));
            }
            return submitRequest(OffsetsTopic.findPartition(topic, groupId), operation);
        } catch (RequestException refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    <T> CompletableFuture<T> submitRequest(PartitionId partitionId, GroupOperation<T> operation) {
        return shardCoordinators
                .get(partitionId.getShardIndex(shardCoordinators.size()))
                .submitRequest(partitionId, operation);
    }
}
