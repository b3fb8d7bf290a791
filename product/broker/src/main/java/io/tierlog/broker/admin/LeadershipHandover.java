package io.tierlog.broker.admin;

import io.tierlog.broker.partition.ServedPartition;
import io.tierlog.broker.write.PartitionWriter;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Resigns from one shard's partitions in growing batches before a graceful stop. A partition then waits only until brokers
 * and clients have processed its own batch, and the first batches load the code that the later ones need. One change of
 * 333 partitions took hundreds of milliseconds. Owned by the shard's event loop.
 */
public final class LeadershipHandover {
    private static final Duration BATCH_INTERVAL = Duration.ofMillis(150);
    private static final int FIRST_BATCH_SIZE = 2;
    /** Bounds the duration, whatever the number of partitions. */
    private static final int FULL_BATCH_COUNT = 10;

    private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(5);

    /** A partition resigns after half a second even if writes still wait, as for a slow store. */
    private static final int MAX_DRAIN_POLL_COUNT = 100;

    /** A leader that is not replaced within this time, as without a controller, accepts writes again. */
    private static final Duration WRITE_PAUSE = Duration.ofSeconds(1);

    private final EventLoop loop;
    private final ControllerClient controller;

    private final Deque<ServedPartition> remainingPartitions = new ArrayDeque<>();
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final Function<PartitionId, PartitionWriter> writers;
    private final int maxBatchSize;
    private int drainingCount;

    private LeadershipHandover(
            EventLoop loop,
            ControllerClient controller,
            List<ServedPartition> partitions,
            Function<PartitionId, PartitionWriter> writers) {
        this.loop = loop;
        this.controller = controller;
        this.writers = writers;

        partitions.stream().filter(LeadershipHandover::canResign).forEach(remainingPartitions::add);
        maxBatchSize = Math.max(FIRST_BATCH_SIZE, Math.ceilDiv(remainingPartitions.size(), FULL_BATCH_COUNT));
    }

    /** Completes after the last batch, whatever the controller answers: the stop itself moves the remaining partitions. */
    public static CompletableFuture<Void> resignInBatches(
            EventLoop loop,
            ControllerClient controller,
            List<ServedPartition> partitions,
            Function<PartitionId, PartitionWriter> writers) {
        LeadershipHandover handover = new LeadershipHandover(loop, controller, partitions, writers);
        handover.resignNextBatch(FIRST_BATCH_SIZE);
        return handover.completion;
    }

    private void resignNextBatch(int batchSize) {
        if (remainingPartitions.isEmpty() && drainingCount == 0) {
            completion.complete(null);
            return;
        }
        for (int index = 0; index < batchSize && !remainingPartitions.isEmpty(); index++) {
            ServedPartition partition = remainingPartitions.removeFirst();
            if (canResign(partition)) {
                PartitionWriter writer = writers.apply(partition.getPartitionId());
                // The coordinator takes a refusal for the end of its leadership.
                boolean isInternal = partition.getTopic().getPolicy().internal();
                if (!isInternal) {
                    writer.drainWrites(WRITE_PAUSE);
                }
                drainingCount++;
                resignWhenDrained(
                        writer,
                        new ControllerRequest.ResignLeadership(
                                partition.getPartitionId(), partition.getState().leaderEpoch()),
                        isInternal ? 0 : MAX_DRAIN_POLL_COUNT);
            }
        }
        loop.schedule(BATCH_INTERVAL, () -> resignNextBatch(Math.min(batchSize * 4, maxBatchSize)));
    }

    /** Otherwise {@code acks=1} records could be lost, and the retries of unanswered batches could be duplicates. */
    private void resignWhenDrained(
            PartitionWriter writer, ControllerRequest.ResignLeadership request, int remainingPollCount) {
        if (remainingPollCount == 0 || writer.isDrained()) {
            drainingCount--;
            controller.sendRequest(request);
        } else {
            loop.schedule(DRAIN_POLL_INTERVAL, () -> resignWhenDrained(writer, request, remainingPollCount - 1));
        }
    }

    /** A fully uploaded partition has no writes that a handover could delay. */
    private static boolean canResign(ServedPartition partition) {
        return partition.getLeadership() != null
                && !partition.isIsolated()
                && !partition.isDeleted()
                && partition.getState().isr().size() > 1
                && !partition.getState().fullyUploaded();
    }
}
