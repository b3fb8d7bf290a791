package io.tierlog.broker.admin;

import io.tierlog.broker.partition.ServedPartition;
import io.tierlog.broker.write.PartitionWriter;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Resigns from one shard's partitions in growing batches before a graceful stop. A partition then waits only until brokers
 * and clients have processed its own batch, and the first batches load the code that the later ones need. One change of
 * 333 partitions took hundreds of milliseconds.
 *
 * <p>It also releases the read-ahead of every partition, so that a restart of all replicas skips no offsets. Owned by the shard's
 * event loop.
 */
public final class LeadershipHandover {
    private static final Duration BATCH_INTERVAL = Duration.ofMillis(150);
    private static final int FIRST_BATCH_SIZE = 2;

    /** Bounds the duration, whatever the number of partitions. */
    private static final int FULL_BATCH_COUNT = 10;

    private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(5);

    /** A partition resigns after half a second even if writes still wait, as for a slow store. */
    private static final int MAX_DRAIN_POLL_COUNT = 100;

    /** A partition without a successor waits 2 s, since nobody else can upload its records. */
    private static final int MAX_FINAL_POLL_COUNT = 400;

    /** A leader that is not replaced within this time, as without a controller, accepts writes again. */
    private static final Duration WRITE_PAUSE = Duration.ofSeconds(1);

    private final EventLoop loop;
    private final ControllerClient controller;
    private final Supplier<List<ServedPartition>> partitions;
    private final Function<PartitionId, PartitionWriter> writers;
    private final Deque<ServedPartition> remainingPartitions = new ArrayDeque<>();
    private final List<ControllerRequest.StoredEnd> releases = new ArrayList<>();
    private final CompletableFuture<Void> lastBatch = new CompletableFuture<>();
    private final int maxBatchSize;
    private int drainingCount;

    private LeadershipHandover(
            EventLoop loop,
            ControllerClient controller,
            Supplier<List<ServedPartition>> partitions,
            Function<PartitionId, PartitionWriter> writers) {
        this.loop = loop;
        this.controller = controller;
        this.partitions = partitions;
        this.writers = writers;
        partitions.get().stream().filter(LeadershipHandover::canResign).forEach(remainingPartitions::add);
        maxBatchSize = Math.max(FIRST_BATCH_SIZE, Math.ceilDiv(remainingPartitions.size(), FULL_BATCH_COUNT));
    }

    /** Completes after the last batch and the release, whatever the controller answers: the stop itself moves the remaining partitions. */
    public static CompletableFuture<Void> resignInBatches(
            EventLoop loop,
            ControllerClient controller,
            Supplier<List<ServedPartition>> partitions,
            Function<PartitionId, PartitionWriter> writers) {
        LeadershipHandover handover = new LeadershipHandover(loop, controller, partitions, writers);
        handover.resignNextBatch(FIRST_BATCH_SIZE);
        return handover.lastBatch
                .thenCompose(_ -> handover.drainRemainingLeaders())
                .thenCompose(_ -> handover.sendReleases());
    }

    private void resignNextBatch(int batchSize) {
        if (remainingPartitions.isEmpty() && drainingCount == 0) {
            lastBatch.complete(null);
            return;
        }
        for (int index = 0; index < batchSize && !remainingPartitions.isEmpty(); index++) {
            ServedPartition partition = remainingPartitions.removeFirst();
            if (canResign(partition)) {
                resignWhenDrained(partition);
            }
        }
        loop.schedule(BATCH_INTERVAL, () -> resignNextBatch(Math.min(batchSize * 4, maxBatchSize)));
    }

    /** Otherwise {@code acks=1} records could be lost, and the retries of unanswered batches could be duplicates. */
    private void resignWhenDrained(ServedPartition partition) {
        PartitionWriter writer = writers.apply(partition.getPartitionId());
        var request = new ControllerRequest.ResignLeadership(
                partition.getPartitionId(), partition.getState().leaderEpoch());
        // The coordinator takes a refusal for the end of its leadership.
        boolean isInternal = partition.getTopic().getPolicy().internal();
        if (!isInternal) {
            writer.drainWrites(WRITE_PAUSE);
        }
        drainingCount++;
        releaseWhenDrained(partition, writer, isInternal ? 0 : MAX_DRAIN_POLL_COUNT, () -> {
            drainingCount--;
            controller.sendRequest(request);
        });
    }

    /** Ends the writes of the partitions that have no successor, or that have moved here since the start. */
    private CompletableFuture<Void> drainRemainingLeaders() {
        List<CompletableFuture<Void>> drains = new ArrayList<>();
        for (ServedPartition partition : partitions.get()) {
            if (isWritableLeader(partition) && partition.getTopic().readsAheadOfBucket()) {
                PartitionWriter writer = writers.apply(partition.getPartitionId());
                CompletableFuture<Void> drain = new CompletableFuture<>();
                drains.add(drain);
                writer.stopWrites();
                releaseWhenDrained(partition, writer, MAX_FINAL_POLL_COUNT, () -> drain.complete(null));
            }
        }
        return CompletableFuture.allOf(drains.toArray(CompletableFuture<?>[]::new));
    }

    private void releaseWhenDrained(
            ServedPartition partition, PartitionWriter writer, int remainingPollCount, Runnable nextStep) {
        if (remainingPollCount > 0 && !writer.getDurability().isDrained()) {
            loop.schedule(
                    DRAIN_POLL_INTERVAL, () -> releaseWhenDrained(partition, writer, remainingPollCount - 1, nextStep));
            return;
        }
        LogPosition storedEnd = writer.getDurability().releaseReadAhead();
        if (storedEnd != null
                && storedEnd.compareTo(partition.getState().getReadAhead().releasedEnd()) > 0) {
            releases.add(new ControllerRequest.StoredEnd(partition.getPartitionId(), storedEnd));
        }
        nextStep.run();
    }

    private CompletableFuture<Void> sendReleases() {
        return releases.isEmpty()
                ? CompletableFuture.allOf()
                : controller
                        .sendRequest(new ControllerRequest.ReleaseReadAhead(List.copyOf(releases)))
                        .handle((_, _) -> null);
    }

    private static boolean isWritableLeader(ServedPartition partition) {
        return partition.getLeadership() != null && !partition.isIsolated() && !partition.isDeleted();
    }

    /** A fully uploaded partition has no writes that a handover could delay. */
    private static boolean canResign(ServedPartition partition) {
        return isWritableLeader(partition)
                && partition.getState().isr().size() > 1
                && !partition.getState().fullyUploaded();
    }
}
