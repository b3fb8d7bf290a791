package io.tierlog.broker.reader;

import io.tierlog.broker.admin.LeaderRequest;
import io.tierlog.broker.admin.ListedOffset;
import io.tierlog.broker.admin.OffsetQueries;
import io.tierlog.broker.fetch.FetchMemory;
import io.tierlog.broker.fetch.ReadClient;
import io.tierlog.broker.fetch.ReadService;
import io.tierlog.broker.fetch.ReadSession;
import io.tierlog.broker.fetch.ShardReads;
import io.tierlog.broker.fetch.ShardedReadSession;
import io.tierlog.broker.partition.ClientEpochs;
import io.tierlog.broker.partition.PartitionLookup;
import io.tierlog.broker.partition.ServedPartition;
import io.tierlog.broker.routing.ShardLink;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicChange;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.replication.protocol.TickQueue;
import io.tierlog.tiering.ReaderTiering;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;

/**
 * One event loop of a reader. It serves every partition of the reader to its own connections, because a partition without a
 * local log needs no owner. Owned by that loop.
 */
public final class ReaderShard implements ReadService, PartitionLookup {
    private record OpenPartition(ServedPartition served, UploadedPartition records) {}

    private final int nodeId;
    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final ControllerClient controller;
    private final ReaderTiering tiering;
    private final ShardReads reads;
    private final List<ShardLink<ShardReads>> links;

    /** The partitions that a client has requested. */
    private final Map<PartitionId, OpenPartition> partitions = new LinkedHashMap<>();

    private ReaderView view = ReaderView.EMPTY;
    private long leaseDeadlineNanos;

    ReaderShard(
            int nodeId,
            NodeEnvironment environment,
            EventLoop loop,
            ControllerClient controller,
            ReaderTiering tiering,
            FetchMemory fetchMemory) {
        this.nodeId = nodeId;
        this.environment = environment;
        this.loop = loop;
        this.controller = controller;
        this.tiering = tiering;
        this.reads = new ShardReads(this, loop, environment.allocator(), fetchMemory);
        this.links = List.of(ShardLink.connectLoops(loop, loop, reads));
        this.leaseDeadlineNanos = environment.clock().getMonotonicNanos();
    }

    public EventLoop getEventLoop() {
        return loop;
    }

    /** Returns {@link ReaderView#clientImage}. */
    @Override
    public MetadataImage getImage() {
        return view.clientImage();
    }

    /** Returns whether this shard may answer clients. It reads the clock, so it is right after a pause of the process too. */
    public boolean hasLease() {
        return environment.clock().getMonotonicNanos() - leaseDeadlineNanos < 0;
    }

    @Override
    public CompletableFuture<?> confirmImage() {
        return controller.sendRequest(new ControllerRequest.ReadBarrier());
    }

    @Override
    public ServedPartition getPartition(PartitionId partitionId) {
        OpenPartition open = partitions.get(partitionId);
        if (open == null) {
            Topic topic = getImage().getVisibleTopic(partitionId.topicId());
            Partition partition = getImage().getPartition(partitionId);
            if (topic == null || partition == null) {
                throw new RequestException(
                        Errors.UNKNOWN_TOPIC_OR_PARTITION, "partition=%s does not exist".formatted(partitionId));
            }
            if (partition.state().leaderId() != nodeId || !hasLease()) {
                throw new RequestException(
                        Errors.NOT_LEADER_OR_FOLLOWER,
                        "nodeId=%d does not serve partition=%s".formatted(nodeId, partitionId));
            }
            UploadedPartition records =
                    new UploadedPartition(loop, partitionId, this::getImage, tiering, partition.remoteLog());
            open = new OpenPartition(
                    new ServedPartition(nodeId, partitionId, topic, partition.state(), records, () -> false), records);
            partitions.put(partitionId, open);
        }
        return open.served();
    }

    @Override
    public ReadSession openReadSession(ReadClient client) {
        return new LeasedReadSession(
                new ShardedReadSession(environment.clock(), environment.random(), () -> 0, loop, links, client),
                this::hasLease,
                () -> getImage().accessControl());
    }

    @Override
    public CompletableFuture<ListedOffset> listOffset(
            PartitionId partitionId, int leaderEpoch, long timestamp, boolean readCommitted, int timeoutMs) {
        return callOnShard(() -> LeaderRequest.runRequest(
                loop,
                controller,
                getPartition(partitionId),
                LogPosition.NO_EPOCH,
                timeoutMs,
                (LeaderRequest<ListedOffset> request) ->
                        OffsetQueries.listUploadedOffset(request, timestamp, readCommitted)));
    }

    /** A client may bring any epoch from the brokers, and would discard its position if the epoch were reported as undefined. */
    @Override
    public CompletableFuture<LogPosition> findEpochEnd(PartitionId partitionId, int leaderEpoch, int requestedEpoch) {
        return callOnShard(() -> CompletableFuture.completedFuture(
                ClientEpochs.findEpochEnd(getPartition(partitionId).getRecords(), Integer.MAX_VALUE, requestedEpoch)));
    }

    void renewLease(long deadlineNanos) {
        leaseDeadlineNanos = deadlineNanos;
    }

    @SuppressWarnings("ReferenceEquality") // Unchanged parts of an image keep their identity.
    void applyView(ReaderView newView, List<TopicChange> changes) {
        MetadataImage previousImage = getImage();
        view = newView;
        if (previousImage.brokers() != getImage().brokers()
                || previousImage.unpublishedGaps() != getImage().unpublishedGaps()) {
            List.copyOf(partitions.keySet()).forEach(this::updatePartition);
            return;
        }
        for (TopicChange change : changes) {
            Topic previous = change.previous();
            Topic current = change.current();
            if (previous != null) {
                List<Integer> indexes = current != null
                                && current.hasSameSettings(previous)
                                && current.partitions().size()
                                        >= previous.partitions().size()
                        ? current.listChangedIndexes(previous.partitions())
                        : previous.listChangedIndexes(List.of());
                indexes.forEach(index -> updatePartition(new PartitionId(previous.topicId(), index)));
            }
        }
    }

    void handleTick() {
        loop.schedule(TickQueue.TICK_INTERVAL, this::handleTick);
        reads.onTick();
        if (!hasLease()) {
            // Their objects may be deleted by now, so a retried read would report damage.
            List.copyOf(partitions.keySet()).forEach(this::updatePartition);
        }
    }

    private void updatePartition(PartitionId partitionId) {
        OpenPartition open = partitions.get(partitionId);
        if (open == null) {
            return;
        }
        Topic topic = getImage().getVisibleTopic(partitionId.topicId());
        Partition partition = getImage().getPartition(partitionId);
        if (topic != null && partition != null && partition.state().leaderId() == nodeId && hasLease()) {
            open.records().setRemoteLog(partition.remoteLog());
            open.served().setMetadata(topic, partition.state(), open.records());
        } else {
            partitions.remove(partitionId);
            open.served().markDeleted();
            open.records().closePartition();
        }
        open.served().notifyMetadataListeners();
        open.served().notifyWatchers();
    }

    /** Large requests are handled on other event loops. */
    private <T> CompletableFuture<T> callOnShard(Supplier<CompletableFuture<T>> operation) {
        return Futures.startOn(loop, () -> {
            try {
                return operation.get();
            } catch (RequestException e) {
                return CompletableFuture.failedFuture(e);
            }
        });
    }
}
