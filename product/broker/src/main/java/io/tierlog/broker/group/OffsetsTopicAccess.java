package io.tierlog.broker.group;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.broker.LogService;
import io.tierlog.broker.admin.ListedOffset;
import io.tierlog.broker.fetch.ReadSession;
import io.tierlog.broker.write.AppendCallback;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.ClusterTimeEstimator;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.coordinator.CoordinatorConfig;
import io.tierlog.coordinator.CoordinatorHost;
import io.tierlog.coordinator.GroupCoordinator;
import io.tierlog.coordinator.participant.TransactionRequest;
import io.tierlog.metadata.CommittedLog;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.replication.leader.Leadership;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Gives the group coordinator access to the offsets topic through one shard's {@link LogService}. */
public final class OffsetsTopicAccess implements CoordinatorHost {
    private static final int TIMEOUT_MS = 5_000;

    /** Transactions on topics without {@code remote.ack.enable} wait no longer for the bucket, so they go on in a store outage. */
    private static final Duration UPLOAD_WAIT = Duration.ofMillis(500);

    /** Bounds the time for which replaying one read occupies the shard. */
    private static final int READ_BYTES = 256 << 10;

    private static final ReadSession.FetchOptions FETCH_OPTIONS =
            new ReadSession.FetchOptions(1, READ_BYTES, TIMEOUT_MS, false, "");

    private final LogService logService;
    private final ControllerClient controller;
    private final ClusterTimeEstimator timeEstimator;

    private OffsetsTopicAccess(LogService logService, ControllerClient controller, Clock clock) {
        this.timeEstimator = new ClusterTimeEstimator(clock);
        this.controller = controller;
        this.logService = logService;
    }

    /** Starts the coordinator of a broker; {@code logServices} is in shard order. */
    public static GroupCoordinator startCoordinator(
            NodeEnvironment environment,
            CoordinatorConfig config,
            int brokerId,
            List<LogService> logServices,
            ControllerClient controller) {
        GroupCoordinator coordinator = GroupCoordinator.start(
                environment,
                config,
                brokerId,
                logServices.stream()
                        .map(logService -> new OffsetsTopicAccess(logService, controller, environment.clock()))
                        .toList());
        logServices.getFirst().setTransactionService(coordinator.getTransactions());
        return coordinator;
    }

    @Override
    public EventLoop getEventLoop() {
        return logService.getEventLoop();
    }

    @Override
    public long estimateClusterTimeMs() {
        return timeEstimator.estimateTimeMs(getImage().clusterTimeMs());
    }

    @Override
    public MetadataImage getImage() {
        return logService.getImage();
    }

    @Override
    public void addImageListener(Runnable listener) {
        logService.addImageListener(_ -> {
            timeEstimator.estimateTimeMs(getImage().clusterTimeMs());
            listener.run();
        });
    }

    @Override
    public CompletableFuture<Long> appendBatch(Leadership leadership, ByteBuffer batch) {
        CompletableFuture<Long> result = new CompletableFuture<>();
        logService.appendBatch(
                leadership.partitionId(),
                leadership.leaderEpoch(),
                Unpooled.wrappedBuffer(batch),
                true,
                TIMEOUT_MS,
                AppendCallback.completeFuture(result));
        return result;
    }

    @Override
    public CompletableFuture<Long> confirmHighWatermark(Leadership leadership) {
        return logService
                .listOffset(
                        leadership.partitionId(),
                        leadership.leaderEpoch(),
                        ListOffsetsRequest.LATEST_TIMESTAMP,
                        TIMEOUT_MS)
                .thenApply(ListedOffset::offset);
    }

    @Override
    public CompletableFuture<ByteBuffer> readBatches(Leadership leadership, long offset) {
        CompletableFuture<ByteBuffer> result = new CompletableFuture<>();
        ReadSession session = logService.openReadSession(Topic.OFFSETS_TOPIC_NAME);
        session.updatePartition(leadership.partitionId(), offset, leadership.leaderEpoch(), -1, READ_BYTES);
        session.fetchRecords(FETCH_OPTIONS, reads -> {
            for (ReadSession.PartitionRead read : reads) {
                ByteBuffer batches = ByteBuffer.wrap(ByteBufUtil.getBytes(read.records()));
                read.records().release();
                if (read.error() == Errors.NONE) {
                    result.complete(batches);
                } else {
                    result.completeExceptionally(new RequestException(
                            read.error(),
                            "Reading offset=%d of %s failed: %s".formatted(offset, leadership, read.error())));
                }
            }
            result.complete(ByteBuffer.allocate(0));
            getEventLoop().execute(session::close);
        });
        return result;
    }

    @Override
    public CompletableFuture<?> supersedeRecords(Leadership leadership, long offset) {
        return recordHighWatermark(leadership)
                .thenCompose(_ -> controller.sendRequest(new ControllerRequest.SupersedeRecords(
                        leadership.partitionId(), leadership.leaderEpoch(), offset)));
    }

    @Override
    public CompletableFuture<Long> deleteRecords(Leadership leadership, long offset) {
        return logService.deleteRecords(leadership.partitionId(), leadership.leaderEpoch(), offset, TIMEOUT_MS);
    }

    @Override
    public CompletableFuture<?> awaitUpload(Leadership leadership) {
        return logService.awaitBucket(leadership.partitionId(), leadership.leaderEpoch(), TIMEOUT_MS);
    }

    @Override
    public CompletableFuture<?> awaitRecordedCommit(Leadership leadership) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        CompletableFuture<Void> upload = awaitUpload(leadership).thenRun(() -> result.complete(null));
        getEventLoop().schedule(UPLOAD_WAIT, () -> {
            if (!result.isDone()) {
                Futures.forwardOutcome(
                        hasLocalAckTopic() ? recordHighWatermark(leadership).exceptionallyCompose(_ -> upload) : upload,
                        result);
            }
        });
        return result;
    }

    private boolean hasLocalAckTopic() {
        return getImage().listVisibleTopics().stream()
                .anyMatch(topic ->
                        !topic.config().remoteAckEnabled() && !topic.getPolicy().internal());
    }

    /** Completes when the metadata log has the current high watermark. */
    private CompletableFuture<Void> recordHighWatermark(Leadership leadership) {
        return confirmHighWatermark(leadership)
                .thenCompose(endOffset -> controller.sendRequest(
                        new ControllerRequest.RecordCommittedLogs(List.of(new MetadataRecord.CommittedLogEntry(
                                leadership.partitionId(),
                                new CommittedLog(List.of(), leadership.leaderEpoch(), endOffset))))))
                .thenApply(_ -> null);
    }

    @Override
    public CompletableFuture<ControllerRequest.ProducerIdBlock> allocateProducerIds() {
        return controller.sendRequest(new ControllerRequest.AllocateProducerIds());
    }

    @Override
    public CompletableFuture<TransactionRequest.Response> sendRequest(TransactionRequest request) {
        return logService.sendTransactionRequest(request);
    }
}
