package io.tierlog.broker.fetch;

import io.tierlog.broker.partition.PartitionLookup;
import io.tierlog.broker.partition.ServedPartition;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Proves that this node was still current after a consumer had requested an offset outside its log. {@code OFFSET_OUT_OF_RANGE}
 * needs that, because the consumer reacts by skipping records. Owned by the partition's shard.
 */
final class OutOfRangeProof {
    /** What can show that this node is current. */
    enum Evidence {
        /** The ISR confirms the leader epoch. */
        LEADERSHIP,
        /** The controller confirms the metadata image. */
        IMAGE,
        /** Nothing can at present. */
        NONE
    }

    enum Status {
        PENDING,
        PROVEN,
        /** The confirmation has failed, or belongs to another leader epoch or an earlier fetch. */
        INVALID
    }

    private static final long NO_FETCH = -1;

    private final CompletableFuture<?> confirmation;
    private final int leaderEpoch;
    private long provenFetchIndex = NO_FETCH;

    /** Requests {@code evidence}, which is not {@code NONE}, and runs {@code onOutcome} on {@code loop} afterwards. */
    OutOfRangeProof(
            Evidence evidence,
            ServedPartition partition,
            PartitionLookup partitions,
            EventLoop loop,
            Runnable onOutcome) {
        this.leaderEpoch = partition.getState().leaderEpoch();
        this.confirmation = evidence == Evidence.LEADERSHIP
                ? Objects.requireNonNull(partition.getLeadership()).confirmLeadership()
                : Futures.completeOn(loop, partitions.confirmImage());
        loop.handleCompletion(confirmation, _ -> onOutcome.run(), _ -> onOutcome.run());
    }

    /** The first fetch that finds the proof complete keeps it for all of its rounds, since it may continue for another partition. */
    Status claimProof(int currentLeaderEpoch, long fetchIndex) {
        if (!confirmation.isDone()) {
            return Status.PENDING;
        }
        if (confirmation.isCompletedExceptionally()
                || leaderEpoch != currentLeaderEpoch
                || (provenFetchIndex != NO_FETCH && provenFetchIndex != fetchIndex)) {
            return Status.INVALID;
        }
        provenFetchIndex = fetchIndex;
        return Status.PROVEN;
    }

    void cancelProof() {
        confirmation.cancel(false);
    }
}
