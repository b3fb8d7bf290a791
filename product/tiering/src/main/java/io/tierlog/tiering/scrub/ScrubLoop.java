package io.tierlog.tiering.scrub;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Slices;
import io.tierlog.tiering.health.RetryPolicy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Runs one kind of check on one shard: one segment at a time, for each replica in turn. Owned by the shard's event loop. */
final class ScrubLoop {
    /** Starts the next check of a replica, or returns null if none is due. A failure means that the store is unavailable. */
    interface Check {
        @Nullable
        CompletableFuture<?> startCheck(ReplicaScrubber replica);
    }

    private final EventLoop loop;
    private final Duration pollInterval;
    private final RetryPolicy retryPolicy;
    private final Collection<? extends ScrubbedReplica> replicas;
    private final BooleanSupplier isSuspended;
    private final Check check;
    private final Queue<ScrubbedReplica> remainingReplicas = new ArrayDeque<>();
    private boolean roundHadWork;

    ScrubLoop(
            EventLoop loop,
            Duration pollInterval,
            RetryPolicy retryPolicy,
            Collection<? extends ScrubbedReplica> replicas,
            BooleanSupplier isSuspended,
            Check check) {
        this.loop = loop;
        this.pollInterval = pollInterval;
        this.retryPolicy = retryPolicy;
        this.replicas = replicas;
        this.isSuspended = isSuspended;
        this.check = check;
    }

    void scheduleRound() {
        loop.schedule(roundHadWork ? Duration.ZERO : pollInterval, () -> {
            roundHadWork = false;
            remainingReplicas.addAll(replicas);
            startNextCheck();
        });
    }

    private void startNextCheck() {
        for (int visitedCount = 0; !remainingReplicas.isEmpty(); visitedCount++) {
            if (visitedCount == Slices.SLICE_LENGTH) {
                loop.execute(this::startNextCheck);
                return;
            }
            ScrubbedReplica replica = remainingReplicas.remove();
            CompletableFuture<?> result =
                    replica.isClosed() || isSuspended.getAsBoolean() ? null : check.startCheck(replica.getScrubber());
            if (result != null) {
                roundHadWork = true;
                loop.handleCompletion(result, _ -> startNextCheck(), error -> {
                    retryPolicy.recordFailure("A background check", replica.getPartitionId(), error);
                    loop.schedule(pollInterval, this::startNextCheck);
                });
                return;
            }
        }
        scheduleRound();
    }
}
