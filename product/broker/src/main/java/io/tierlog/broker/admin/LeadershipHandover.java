package io.tierlog.broker.admin;

import io.tierlog.broker.partition.ServedPartition;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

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

    private final EventLoop loop;
    private final ControllerClient controller;

    private final Deque<ServedPartition> remainingPartitions = new ArrayDeque<>();
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final int maxBatchSize;

    private LeadershipHandover(EventLoop loop, ControllerClient controller, List<ServedPartition> partitions) {
        this.loop = loop;
        this.controller = controller;

        partitions.stream().filter(LeadershipHandover::canResign).forEach(remainingPartitions::add);
        maxBatchSize = Math.max(FIRST_BATCH_SIZE, Math.ceilDiv(remainingPartitions.size(), FULL_BATCH_COUNT));
    }

    /** Completes after the last batch, whatever the controller answers: the stop itself moves the remaining partitions. */
    public static CompletableFuture<Void> resignInBatches(
            EventLoop loop, ControllerClient controller, List<ServedPartition> partitions) {
        LeadershipHandover handover = new LeadershipHandover(loop, controller, partitions);
        handover.resignNextBatch(FIRST_BATCH_SIZE);
        return handover.completion;
    }

    private void resignNextBatch(int batchSize) {
        if (remainingPartitions.isEmpty()) {
            completion.complete(null);
            return;
        }
        for (int index = 0; index < batchSize && !remainingPartitions.isEmpty(); index++) {
            ServedPartition partition = remainingPartitions.removeFirst();
            if (canResign(partition)) {
                controller.sendRequest(new ControllerRequest.ResignLeadership(
                        partition.getPartitionId(), partition.getState().leaderEpoch()));
            }
        }
        loop.schedule(BATCH_INTERVAL, () -> resignNextBatch(Math.min(batchSize * 4, maxBatchSize)));
    }

    /** A fully uploaded partition has no writes that a handover could delay. */
    private static boolean canResign(ServedPartition partition) {
        return partition.getLeadership() != null
                && partition.getState().isr().size() > 1
                && !partition.getState().fullyUploaded();
    }
}
