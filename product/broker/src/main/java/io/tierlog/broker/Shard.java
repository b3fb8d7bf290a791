package io.tierlog.broker;

import io.tierlog.broker.fetch.FetchMemory;
import io.tierlog.broker.fetch.ShardReads;
import io.tierlog.broker.health.ServingLease;
import io.tierlog.broker.partition.PartitionLookup;
import io.tierlog.broker.partition.ServedPartition;
import io.tierlog.broker.transaction.TransactionRouter;
import io.tierlog.broker.write.AppendQueue;
import io.tierlog.broker.write.PartitionWriter;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.ClusterTimeEstimator;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Slices;
import io.tierlog.common.io.Worker;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicChange;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.replication.ShardReplication;
import io.tierlog.replication.protocol.TickQueue;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LogStore;
import io.tierlog.tiering.ShardTiering;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One event loop and the replicas that it owns. Only {@link #callOnShard} may be called from another thread. */
final class Shard implements PartitionLookup {

    /** A broker opens the replicas of new partitions at this rate, whatever its shard count, so that its peers keep pace. */
    private static final int OPENED_REPLICAS_PER_INTERVAL = 256;

    private static final Duration OPEN_INTERVAL = Duration.ofMillis(10);
    private static final int MAX_UNDEFERRED_PARTITION_COUNT = 4096;

    private final int index;
    private final int shardCount;
    private final int brokerId;
    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final ControllerClient controller;
    private final LogStore logStore;
    private final ClusterTimeEstimator timeEstimator;
    private final ShardTiering tiering;
    private final ShardTailAccess tail;
    private final ShardReplication replication;
    private final AppendQueue appendQueue;
    private final ShardReads reads;
    private final LocalTransactionRequests localTransactionRequests;
    private final TransactionRouter transactionRouter;
    private final Map<PartitionId, Replica> replicas = new LinkedHashMap<>();

    /**
     * The partitions that are applied in intervals, or by their next request, because thousands at once would stall the shard:
     * new ones, and the unchanged ones of a large topic that has new settings or has been deleted.
     */
    private final SequencedSet<PartitionId> deferredPartitions = new LinkedHashSet<>();

    private int openedInIntervalCount;
    private @Nullable MetadataImage image;

    Shard(
            int index,
            BrokerConfig config,
            NodeEnvironment environment,
            EventLoop loop,
            LogStore logStore,
            ShardTiering tiering,
            ShardReplication replication,
            FetchMemory fetchMemory,
            Worker comparisonWorker,
            ControllerClient controller,
            ServingLease lease,
            ShardTailAccess tail) {
        this.controller = controller;
        this.index = index;
        this.shardCount = config.shardCount();
        this.brokerId = config.brokerId();
        this.environment = environment;
        this.timeEstimator = new ClusterTimeEstimator(environment.clock());
        this.loop = loop;
        this.logStore = logStore;
        this.tiering = tiering;
        this.tail = tail;
        this.replication = replication;
        this.localTransactionRequests = new LocalTransactionRequests(this::getImage);
        this.transactionRouter =
                new TransactionRouter(brokerId, environment, loop, this::getImage, localTransactionRequests, logStore);
        replication.setTransactionAcceptor(transactionRouter::acceptConnection);
        this.appendQueue = new AppendQueue(
                logStore,
                replication.getDiskBudget(),
                environment.metrics(),
                replication::expediteCommit,
                comparisonWorker,
                (partitionId, leaderEpoch) -> {
                    PartitionWriter writer = getReplica(partitionId).requireWriter(leaderEpoch);
                    lease.requireValid();
                    return writer;
                });
        this.reads = new ShardReads(this, loop, environment.allocator(), fetchMemory);
    }

    int getIndex() {
        return index;
    }

    EventLoop getLoop() {
        return loop;
    }

    ShardReplication getReplication() {
        return replication;
    }

    AppendQueue getAppendQueue() {
        return appendQueue;
    }

    LocalTransactionRequests getLocalTransactionRequests() {
        return localTransactionRequests;
    }

    TransactionRouter getTransactionRouter() {
        return transactionRouter;
    }

    ShardReads getReads() {
        return reads;
    }

    @Override
    public CompletableFuture<?> confirmImage() {
        return controller.sendRequest(new ControllerRequest.ReadBarrier());
    }

    @Override
    public ServedPartition getPartition(PartitionId partitionId) {
        return getReplica(partitionId).getServedPartition();
    }

    @Override
    public MetadataImage getImage() {
        return Objects.requireNonNull(image, "The broker has not registered yet");
    }

    Collection<Replica> getReplicas() {
        return replicas.values();
    }

    CompletableFuture<Void> eraseRemovedRecords() {
        return logStore.eraseRemovedRecords();
    }

    CompletableFuture<List<ReplicaStatus>> describeReplicas() {
        List<ReplicaStatus> statuses = new ArrayList<>();
        CompletableFuture<List<ReplicaStatus>> result = new CompletableFuture<>();
        Slices.visitElements(
                loop,
                List.copyOf(replicas.values()),
                replica -> {
                    if (!replica.getServedPartition().isDeleted()) {
                        statuses.add(replica.getStatus());
                    }
                },
                () -> result.complete(statuses));
        return result;
    }

    /** Returns the local replica of a partition, and otherwise throws the error that a client should get. */
    Replica getReplica(PartitionId partitionId) {
        if (!deferredPartitions.isEmpty() && deferredPartitions.remove(partitionId)) {
            applyPartition(partitionId);
        }
        Replica replica = replicas.get(partitionId);
        if (replica != null) {
            return replica;
        }
        if (getImage().getPartition(partitionId) == null) {
            throw new RequestException(
                    Errors.UNKNOWN_TOPIC_OR_PARTITION, "partition=%s does not exist".formatted(partitionId));
        }
        throw new RequestException(
                Errors.NOT_LEADER_OR_FOLLOWER,
                "brokerId=%d has no replica of partition=%s".formatted(brokerId, partitionId));
    }

    /** Runs {@code operation} on this shard and returns its result; a {@link RequestException} that it throws fails it. */
    <T> CompletableFuture<T> callOnShard(Supplier<CompletableFuture<T>> operation) {
        CompletableFuture<T> result = new CompletableFuture<>();
        loop.execute(() -> {
            try {
                loop.handleCompletion(operation.get(), result::complete, result::completeExceptionally);
            } catch (RequestException e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    /** Opens, updates and deletes the replicas of the topics that differ from the previous image by {@code changes}. */
    void applyImage(MetadataImage newImage, List<TopicChange> changes, long brokerEpoch) {
        MetadataImage previousImage = image;
        image = newImage;
        replication.updateImage(newImage, brokerEpoch);
        tiering.updateImage(newImage);
        tail.getUploads().updateImage(newImage);
        logStore.setClusterTimeMs(newImage.clusterTimeMs());
        logStore.setFirstTrackedProducerId(newImage.firstTrackedProducerId());
        if (previousImage == null) {

            scheduleTick();
        }
        List<Replica> closedReplicas = new ArrayList<>();
        for (TopicChange change : changes) {
            if (change.current() != null) {
                applyTopic(change.previous(), change.current(), previousImage == null);
            } else {
                closeReplicas(Objects.requireNonNull(change.previous()), closedReplicas);
            }
        }
        // The id of a deleted topic is never used again, so its logs can be discarded later.
        Slices.visitElements(loop, closedReplicas, Replica::discardLog, () -> {});
    }

    private void closeReplicas(Topic deletedTopic, List<Replica> closedReplicas) {
        for (int partitionIndex = 0; partitionIndex < deletedTopic.partitions().size(); partitionIndex++) {
            Replica replica = replicas.remove(new PartitionId(deletedTopic.topicId(), partitionIndex));
            if (replica != null) {
                replica.closeReplica();
                closedReplicas.add(replica);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality") // Unchanged parts of an image keep their identity.
    private void applyTopic(@Nullable Topic previousTopic, Topic topic, boolean isFirstImage) {
        int previousCount =
                previousTopic == null ? 0 : previousTopic.partitions().size();
        List<Partition> previousPartitions =
                previousTopic != null && previousTopic.hasSameSettings(topic) ? previousTopic.partitions() : List.of();
        for (int partitionIndex : topic.listChangedIndexes(previousPartitions)) {
            Partition partition = topic.partitions().get(partitionIndex);
            PartitionId partitionId = new PartitionId(topic.topicId(), partitionIndex);
            if (partitionId.getShardIndex(shardCount) != index) {
                continue;
            }
            boolean isUnchangedInLargeTopic = previousTopic != null
                    && previousCount > MAX_UNDEFERRED_PARTITION_COUNT
                    && partitionIndex < previousCount
                    && previousTopic.partitions().get(partitionIndex) == partition;
            if (!isFirstImage
                    && (partitionIndex >= previousCount || isUnchangedInLargeTopic)
                    && partition.state().replicas().contains(brokerId)) {
                deferredPartitions.add(partitionId);
            } else {
                deferredPartitions.remove(partitionId);
                applyPartition(partitionId);
            }
        }
        applyDeferredPartitions();
    }

    private void applyDeferredPartitions() {
        while (!deferredPartitions.isEmpty()
                && openedInIntervalCount < Math.ceilDiv(OPENED_REPLICAS_PER_INTERVAL, shardCount)) {
            if (openedInIntervalCount++ == 0) {
                loop.schedule(OPEN_INTERVAL, () -> {
                    openedInIntervalCount = 0;
                    applyDeferredPartitions();
                });
            }
            applyPartition(deferredPartitions.removeFirst());
        }
    }

    /** Opens, updates or deletes the replica of {@code partitionId}, as the current image requires. */
    private void applyPartition(PartitionId partitionId) {
        Topic topic = getImage().getTopic(partitionId.topicId());
        Partition partition = getImage().getPartition(partitionId);
        if (topic != null && partition != null && partition.state().replicas().contains(brokerId)) {
            replicas.computeIfAbsent(partitionId, id -> openReplica(id, topic, partition))
                    .updateMetadata(topic, partition);
        } else {
            deleteReplica(partitionId);
        }
    }

    private Replica openReplica(PartitionId partitionId, Topic topic, Partition partition) {
        LocalLog log = logStore.openLog(partitionId);
        return new Replica(
                brokerId,
                environment,
                loop,
                appendQueue,
                transactionRouter,
                replication,
                tiering.openTieredLog(log, replication.getPeerReads()::readBatches),
                log,
                topic,
                partition,
                tail);
    }

    private void deleteReplica(PartitionId partitionId) {
        Replica replica = replicas.remove(partitionId);
        if (replica != null) {
            replica.closeReplica();
            replica.discardLog();
        }
    }

    private void scheduleTick() {
        loop.schedule(TickQueue.TICK_INTERVAL, () -> {
            logStore.setEstimatedTimeMs(timeEstimator.estimateTimeMs(getImage().clusterTimeMs()));
            replication.onTick();
            appendQueue.onTick();
            reads.onTick();
            if (replication.hasFollowerDiskPressure()) {
                replicas.values().forEach(Replica::applyDiskPressure);
            }
            scheduleTick();
        });
    }
}
