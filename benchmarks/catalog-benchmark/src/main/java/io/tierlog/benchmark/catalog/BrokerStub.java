package io.tierlog.benchmark.catalog;

import io.tierlog.common.Endpoint;
import io.tierlog.common.EpochStart;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.CommittedLog;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.rpc.PartitionProgress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Gatherers;

/**
 * Sends the controller what a broker does whose partitions all get writes: progress, epoch starts and segment uploads. It holds no
 * records. Owned by its event loop.
 */
final class BrokerStub {
    private static final Duration TICK_INTERVAL = Duration.ofMillis(20);
    private static final int TICKS_PER_REPORT = 50;
    private static final int EPOCH_STARTS_PER_REQUEST = 1000;

    private final EventLoop loop;
    private final StubSession session;
    private final int brokerId;
    private final SharedImage sharedImage;
    private final double uploadsPerTick;
    private final LongAdder uploadCount;
    private final SplittableRandom random = new SplittableRandom();
    private Set<PartitionId> ledPartitions = Set.of();
    private List<PartitionId> ledPartitionList = List.of();
    private CompletableFuture<?> preparation = CompletableFuture.completedFuture(null);
    private boolean hasStream;
    private int tickCount = random.nextInt(TICKS_PER_REPORT);

    /** The partitions for which a real broker could acknowledge writes. */
    private volatile Set<PartitionId> readyPartitions = Set.of();

    /** {@code segmentInterval} is the mean time between two uploads of one partition. */
    BrokerStub(
            EventLoop loop,
            StubSession session,
            int brokerId,
            SharedImage sharedImage,
            Duration segmentInterval,
            LongAdder uploadCount) {
        this.loop = loop;
        this.session = session;
        this.brokerId = brokerId;
        this.sharedImage = sharedImage;
        this.uploadsPerTick = (double) TICK_INTERVAL.toMillis() / segmentInterval.toMillis();
        this.uploadCount = uploadCount;
    }

    void start(List<Endpoint> controllers) {
        loop.execute(() -> {
            session.connectLinks(controllers);
            onTick();
        });
    }

    void kill() {
        loop.execute(session::closeLinks);
    }

    /** Returns the number of partitions whose epoch start is recorded and whose metadata is in the bucket. Thread-safe. */
    int countReadyPartitions() {
        return readyPartitions.size();
    }

    /** Thread-safe. */
    CompletableFuture<Object> sendRequest(ControllerRequest<?> request) {
        return Futures.startOn(loop, () -> session.sendRequest(request));
    }

    @SuppressWarnings("ReferenceEquality") // An unchanged set keeps its identity.
    private void onTick() {
        loop.schedule(TICK_INTERVAL, this::onTick);
        SharedImage.State state = sharedImage.getState();
        if (state == null || session.getBrokerEpoch() < 0) {
            return;
        }
        Set<PartitionId> partitionIds = state.ledPartitions().get(brokerId);
        if (partitionIds != null && partitionIds != ledPartitions) {
            ledPartitions = partitionIds;
            ledPartitionList = List.copyOf(partitionIds);
        }
        if (preparation.isDone() && readyPartitions != ledPartitions) {
            prepareLeaders(state.image());
        }
        if (++tickCount % TICKS_PER_REPORT == 0 && !ledPartitionList.isEmpty()) {
            reportProgress(state.image());
        }
        if (random.nextDouble() < uploadsPerTick * ledPartitionList.size()) {
            uploadSegment(state.image(), ledPartitionList.get(random.nextInt(ledPartitionList.size())));
        }
    }

    private void prepareLeaders(MetadataImage image) {
        Set<PartitionId> partitionIds = ledPartitions;
        List<CompletableFuture<?>> results = new ArrayList<>();
        if (!hasStream) {
            results.add(session.sendRequest(
                            new ControllerRequest.RegisterTailStream(brokerId, session.getBrokerEpoch(), -1))
                    .thenRun(() -> hasStream = true));
        }
        results.add(session.sendRequest(new ControllerRequest.ConfirmSnapshot()));
        ledPartitionList.stream()
                .filter(partitionId -> !readyPartitions.contains(partitionId) && getLeaderEpoch(image, partitionId) > 0)
                .map(partitionId -> new MetadataRecord.CommittedLogEntry(
                        partitionId,
                        new CommittedLog(
                                List.of(
                                        new EpochStart(0, 0),
                                        new EpochStart(getLeaderEpoch(image, partitionId), computeEndOffset())),
                                LogPosition.NO_EPOCH,
                                0)))
                .gather(Gatherers.windowFixed(EPOCH_STARTS_PER_REQUEST))
                .forEach(entries ->
                        results.add(session.sendRequest(new ControllerRequest.RecordCommittedLogs(entries))));
        preparation = CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> readyPartitions = partitionIds);
    }

    private void reportProgress(MetadataImage image) {
        session.sendRequest(ControllerRequest.ReportProgress.fromEntries(ledPartitionList.stream()
                .map(partitionId -> {
                    LogPosition end = new LogPosition(getLeaderEpoch(image, partitionId), computeEndOffset());
                    return new PartitionProgress(partitionId, end, end, false);
                })
                .toList()));
    }

    private void uploadSegment(MetadataImage image, PartitionId partitionId) {
        int leaderEpoch = getLeaderEpoch(image, partitionId);
        long startOffset = Objects.requireNonNull(image.getPartition(partitionId))
                .remoteLog()
                .endOffset();
        long nowMs = System.currentTimeMillis();
        RemoteSegment segment = new RemoteSegment(
                UUID.randomUUID(),
                leaderEpoch,
                startOffset,
                startOffset + random.nextInt(5_000, 6_000),
                leaderEpoch,
                random.nextInt(5 << 20, 6 << 20),
                nowMs,
                random.nextLong(),
                random.nextInt(1 << 18, 1 << 20),
                5_000,
                nowMs);
        session.sendRequest(new ControllerRequest.BeginUpload(partitionId, segment.toUpload()))
                .thenCompose(_ -> session.sendRequest(new ControllerRequest.CommitSegment(partitionId, segment)))
                .thenRun(uploadCount::increment);
    }

    /** Every partition gets ten records a second, and is far ahead of its uploads. */
    private static long computeEndOffset() {
        return System.currentTimeMillis() / 100 % 100_000_000 + 1_000_000;
    }

    private static int getLeaderEpoch(MetadataImage image, PartitionId partitionId) {
        return Objects.requireNonNull(image.getPartition(partitionId)).state().leaderEpoch();
    }
}
