package io.tierlog.broker;

import io.netty.buffer.ByteBuf;
import io.tierlog.broker.admin.LeaderRequest;
import io.tierlog.broker.admin.ListedOffset;
import io.tierlog.broker.admin.LogAdministration;
import io.tierlog.broker.admin.OffsetQueries;
import io.tierlog.broker.fetch.ReadClient;
import io.tierlog.broker.fetch.ReadSession;
import io.tierlog.broker.fetch.ShardReads;
import io.tierlog.broker.fetch.ShardedReadSession;
import io.tierlog.broker.routing.ShardLink;
import io.tierlog.broker.write.AppendCallback;
import io.tierlog.broker.write.AppendOperation;
import io.tierlog.broker.write.AppendQueue;
import io.tierlog.broker.write.StageSampler;
import io.tierlog.broker.write.ValidationLane;
import io.tierlog.broker.write.ValidationScheduler;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.coordinator.TransactionService;
import io.tierlog.coordinator.participant.ProducerIdentity;
import io.tierlog.coordinator.participant.TransactionRequest;
import io.tierlog.coordinator.participant.TransactionalWrite;
import io.tierlog.metadata.Link;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicChange;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.metadata.rpc.ChangeOrigin;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.tiering.OffsetLocation;
import io.tierlog.tiering.retention.RetentionPreview;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/**
 * Routes the calls of the protocol layer to the shards that own the partitions. Owned by the calling event loop: that of
 * a shard, or the shard's connection loop.
 */
final class RoutingLogService implements LogService {
    /** OffsetForLeaderEpoch carries no timeout of its own. */
    private static final int EPOCH_END_TIMEOUT_MS = 5_000;

    private final NodeEnvironment environment;
    private final ControllerClient controller;
    private final Shard shard;
    private final List<Shard> shards;
    private final List<ShardLink<AppendQueue>> appendLinks;
    private final List<ShardLink<ShardReads>> readLinks;
    private final ValidationScheduler validation;
    private final StageSampler stageSampler;
    private final EventLoop loop;
    private final List<Consumer<MetadataImage>> imageListeners = new CopyOnWriteArrayList<>();
    private @Nullable MetadataImage image;

    RoutingLogService(
            NodeEnvironment environment,
            ControllerClient controller,
            Shard shard,
            EventLoop loop,
            List<Shard> shards,
            List<ValidationLane> validationLanes) {
        this.validation = new ValidationScheduler(loop, environment.clock(), validationLanes, environment.metrics());
        this.stageSampler = new StageSampler(environment.clock(), environment.metrics());
        this.environment = environment;
        this.controller = controller;
        this.loop = loop;
        this.shard = shard;
        this.shards = shards;
        this.appendLinks = shards.stream()
                .map(owner -> ShardLink.connectLoops(loop, owner.getLoop(), owner.getAppendQueue()))
                .toList();
        this.readLinks = shards.stream()
                .map(owner -> appendLinks.get(owner.getIndex()).withOwner(owner.getReads()))
                .toList();
    }

    /** Makes {@code newImage} current, and lets the shard apply it if this is the shard's own loop. */
    void applyImage(MetadataImage newImage, List<TopicChange> changes, long brokerEpoch) {
        image = newImage;
        if (loop.equals(shard.getLoop())) {
            shard.applyImage(newImage, changes, brokerEpoch);
        }
        imageListeners.forEach(listener -> listener.accept(newImage));
    }

    @Override
    public EventLoop getEventLoop() {
        return loop;
    }

    @Override
    public MetadataImage getImage() {
        return Objects.requireNonNull(image, "The broker has not registered yet");
    }

    @Override
    public void addImageListener(Consumer<MetadataImage> listener) {
        imageListeners.add(listener);
    }

    @Override
    public CompletableFuture<Void> appendBatch(
            PartitionId partitionId,
            int leaderEpoch,
            ByteBuf records,
            boolean waitForIsr,
            int timeoutMs,
            @Nullable TransactionalWrite transaction,
            AppendCallback callback) {
        Topic topic = getImage().getTopic(partitionId.topicId());
        if (topic == null) {
            records.release();
            callback.onFailed(new RequestException(
                    Errors.UNKNOWN_TOPIC_OR_PARTITION, "partition=%s does not exist".formatted(partitionId)));
            return CompletableFuture.completedFuture(null);
        }
        return validation.validateBatch(
                new AppendOperation(
                                appendLinks.get(partitionId.getShardIndex(appendLinks.size())),
                                partitionId,
                                leaderEpoch,
                                records,
                                waitForIsr,
                                topic.config().useLogAppendTime(),
                                timeoutMs,
                                transaction,
                                callback)
                        .withSample(stageSampler.sampleArrival()),
                topic.config());
    }

    @Override
    public void importBatches(
            PartitionId partitionId, int leaderEpoch, ByteBuf batches, int timeoutMs, AppendCallback callback) {
        ShardLink<AppendQueue> link = appendLinks.get(partitionId.getShardIndex(appendLinks.size()));
        new AppendOperation(link, partitionId, leaderEpoch, batches, true, false, timeoutMs, null, callback)
                .markImport()
                .onValidated();
    }

    @Override
    public void setTransactionService(TransactionService service) {
        shards.forEach(owner -> owner.getLocalTransactionRequests().setCoordinator(service, shards));
    }

    @Override
    public CompletableFuture<TransactionRequest.Response> sendTransactionRequest(TransactionRequest request) {
        return shard.getTransactionRouter().sendRequest(request);
    }

    @Override
    public CompletableFuture<Map<ProducerIdentity, Long>> listProducers(PartitionId partitionId, int maxCount) {
        Shard owner = getOwner(partitionId);
        return owner.callOnShard(() ->
                CompletableFuture.completedFuture(owner.getReplica(partitionId).listProducers(maxCount)));
    }

    @Override
    public CompletableFuture<?> abortTransaction(PartitionId partitionId, ProducerIdentity producer) {
        Shard owner = getOwner(partitionId);
        return owner.callOnShard(() -> owner.getReplica(partitionId)
                .requireWriter(-1)
                .getTransactions()
                .abortTransaction(producer));
    }

    @Override
    public ReadSession openReadSession(ReadClient client) {
        return new ShardedReadSession(
                environment.clock(),
                environment.random(),
                shard.getReplication().getPacing()::getFetchIntervalNanos,
                loop,
                readLinks,
                client);
    }

    @Override
    public CompletableFuture<ListedOffset> listOffset(
            PartitionId partitionId, int leaderEpoch, long timestamp, boolean readCommitted, int timeoutMs) {
        return runLeaderRequest(partitionId, leaderEpoch, timeoutMs, (LeaderRequest<ListedOffset> request) -> {
            Replica replica = getOwner(partitionId).getReplica(partitionId);
            if (timestamp == Link.STORED_END_TIMESTAMP) {
                OffsetQueries.listStoredOffset(request, replica.awaitStoredCommits(timeoutMs));
            } else {
                OffsetQueries.listOffset(
                        request, timestamp, readCommitted, () -> replica.awaitLatestOffset(readCommitted, timeoutMs));
            }
        });
    }

    @Override
    public CompletableFuture<LogPosition> findEpochEnd(PartitionId partitionId, int leaderEpoch, int requestedEpoch) {
        return runLeaderRequest(
                partitionId,
                leaderEpoch,
                EPOCH_END_TIMEOUT_MS,
                (LeaderRequest<LogPosition> request) -> OffsetQueries.findEpochEnd(request, requestedEpoch));
    }

    @Override
    public CompletableFuture<Void> eraseRemovedRecords() {
        return CompletableFuture.allOf(shards.stream()
                .map(owner -> owner.callOnShard(owner::eraseRemovedRecords))
                .toArray(CompletableFuture<?>[]::new));
    }

    @Override
    public CompletableFuture<Long> deleteRecords(
            PartitionId partitionId, int leaderEpoch, long offset, int timeoutMs, @Nullable ChangeOrigin origin) {
        return runLeaderRequest(partitionId, leaderEpoch, timeoutMs, (LeaderRequest<Long> request) -> {
            Replica replica = getOwner(partitionId).getReplica(partitionId);
            LogAdministration.deleteRecords(
                    request, replica.getLog(), replica.requireWriter(-1), offset, timeoutMs, origin);
        });
    }

    @Override
    public CompletableFuture<Void> flushPartition(PartitionId partitionId, boolean stopWrites, int timeoutMs) {
        return runLeaderRequest(
                        partitionId,
                        -1,
                        timeoutMs,
                        (LeaderRequest<Long> request) -> LogAdministration.flushPartition(
                                request,
                                getOwner(partitionId).getReplica(partitionId).requireWriter(-1),
                                stopWrites))
                .thenAccept(remoteEndOffset -> {});
    }

    @Override
    public CompletableFuture<Long> getEndOffset(PartitionId partitionId) {
        Shard owner = getOwner(partitionId);
        return owner.callOnShard(() -> {
            var partition = owner.getReplica(partitionId).getServedPartition();
            partition.checkLeader(-1);
            return CompletableFuture.completedFuture(partition.getRecords().getEndOffset());
        });
    }

    @Override
    public void requestUpload(PartitionId partitionId) {
        Shard owner = getOwner(partitionId);
        // A refusal needs no handling, because the end of a leader epoch closes the segment too.
        CompletableFuture<?> _ = owner.callOnShard(() -> {
            owner.getReplica(partitionId).requireWriter(-1).requestUpload();
            return CompletableFuture.allOf();
        });
    }

    @Override
    public CompletableFuture<Long> awaitBucket(PartitionId partitionId, int leaderEpoch, int timeoutMs) {
        return runLeaderRequest(
                partitionId,
                leaderEpoch,
                timeoutMs,
                request -> LogAdministration.awaitBucket(
                        request, getOwner(partitionId).getReplica(partitionId).requireWriter(leaderEpoch), timeoutMs));
    }

    @Override
    public CompletableFuture<OffsetLocation> locateOffset(PartitionId partitionId, long offset) {
        Shard owner = getOwner(partitionId);
        return owner.callOnShard(
                () -> owner.getReplica(partitionId).getTiering().locateOffset(offset));
    }

    @Override
    public CompletableFuture<RetentionPreview> previewRetention(PartitionId partitionId, TopicConfig config) {
        Shard owner = getOwner(partitionId);
        return owner.callOnShard(() -> {
            Replica replica = owner.getReplica(partitionId);
            replica.getServedPartition().checkLeader(-1);
            return replica.getTiering().previewRetention(config);
        });
    }

    @Override
    public CompletableFuture<Long> findRetainedOffset(PartitionId partitionId, long timestamp, int timeoutMs) {
        // Records that are committed after the first step lie above its offset.
        return listOffset(partitionId, -1, ListOffsetsRequest.LATEST_TIMESTAMP, timeoutMs)
                .thenCompose(latest -> runLeaderRequest(
                        partitionId,
                        latest.leaderEpoch(),
                        timeoutMs,
                        (LeaderRequest<Long> request) ->
                                OffsetQueries.findRetainedOffset(request, timestamp, latest.offset())));
    }

    @Override
    public CompletableFuture<List<ReplicaStatus>> describeReplicas() {
        CompletableFuture<List<ReplicaStatus>> result = CompletableFuture.completedFuture(List.of());
        for (Shard owner : shards) {
            result = result.thenCombine(
                    owner.callOnShard(owner::describeReplicas),
                    (first, second) ->
                            Stream.concat(first.stream(), second.stream()).toList());
        }
        return result;
    }

    private <T> CompletableFuture<T> runLeaderRequest(
            PartitionId partitionId, int leaderEpoch, int timeoutMs, Consumer<LeaderRequest<T>> operation) {
        Shard owner = getOwner(partitionId);
        return owner.callOnShard(() -> LeaderRequest.runRequest(
                owner.getLoop(), controller, owner.getPartition(partitionId), leaderEpoch, timeoutMs, operation));
    }

    private Shard getOwner(PartitionId partitionId) {
        return shards.get(partitionId.getShardIndex(shards.size()));
    }
}
