package io.tierlog.broker;

import io.tierlog.metadata.rpc.ControllerRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * Resigns from one shard's partitions in growing batches before a graceful stop. A partition then waits only until brokers
 * and clients have processed its own batch, and the first batches load the code that the later ones need. One change of
 * 333 partitions took hundreds of milliseconds. Owned by the shard's event loop.
 */
final class LeadershipHandover {
    private static final Duration BATCH_INTERVAL = Duration.ofMillis(150);
    private static final int FIRST_BATCH_SIZE = 2;
    /** Bounds the duration, whatever the number of partitions. */
    private static final int FULL_BATCH_COUNT = 10;

    private final Shard shard;
    private final Deque<Replica> remainingReplicas = new ArrayDeque<>();
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final int maxBatchSize;

    private LeadershipHandover(Shard shard) {
        this.shard = shard;
        shard.getReplicas().stream().filter(LeadershipHandover::canResign).forEach(remainingReplicas::add);
        maxBatchSize = Math.max(FIRST_BATCH_SIZE, Math.ceilDiv(remainingReplicas.size(), FULL_BATCH_COUNT));
    }

    /** Completes after the last batch, whatever the controller answers: the stop itself moves the remaining partitions. */
    static CompletableFuture<Void> resignInBatches(Shard shard) {
        LeadershipHandover handover = new LeadershipHandover(shard);
        handover.resignNextBatch(FIRST_BATCH_SIZE);
        return handover.completion;
    }

    private void resignNextBatch(int batchSize) {
        if (remainingReplicas.isEmpty()) {
            completion.complete(null);
            return;
        }
        for (int index = 0; index < batchSize && !remainingReplicas.isEmpty(); index++) {
            Replica replica = remainingReplicas.removeFirst();
            if (canResign(replica)) {
                shard.getContext()
                        .controller()
                        .sendRequest(new ControllerRequest.ResignLeadership(
                                replica.getLog().getPartitionId(),
                                replica.getState().leaderEpoch()));
            }
        }
        shard.getLoop().schedule(BATCH_INTERVAL, () -> resignNextBatch(Math.min(batchSize * 4, maxBatchSize)));
    }

    /** A fully uploaded partition has no writes that a handover could delay. */
    private static boolean canResign(Replica replica) {
        return replica.getWriter() != null
                && replica.getState().isr().size() > 1
                && !replica.getState().fullyUploaded();
    }
}
