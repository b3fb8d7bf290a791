package io.tierlog.broker;

import io.tierlog.common.RequestException;
import io.tierlog.common.io.Timer;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A request to a leader that takes several steps. It fails when its timeout passes or its leader epoch ends, so each step
 * runs in the epoch in which the request arrived. Owned by the shard's event loop.
 */
final class LeaderRequest<T> {
    private static final int MIN_TIMEOUT_MS = 1_000;

    private final Replica replica;
    private final int leaderEpoch;
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final Timer timer;
    private @Nullable CompletableFuture<?> pendingStep;
    private @Nullable Runnable metadataCheck;

    private LeaderRequest(Replica replica, int timeoutMs) {
        this.replica = replica;
        this.leaderEpoch = replica.getState().leaderEpoch();
        this.timer = replica.getShard()
                .getLoop()
                .schedule(
                        Duration.ofMillis(Math.max(timeoutMs, MIN_TIMEOUT_MS)),
                        () -> failRequest(new RequestException(
                                Errors.REQUEST_TIMED_OUT,
                                "The request for %s did not complete within timeoutMs=%d"
                                        .formatted(replica, timeoutMs))));
    }

    /** Checks that {@code replica} leads, and starts {@code operation}, which finally completes the request. */
    static <T> CompletableFuture<T> runRequest(
            Replica replica, int leaderEpoch, int timeoutMs, Consumer<LeaderRequest<T>> operation) {
        replica.checkLeader(leaderEpoch);
        LeaderRequest<T> request = new LeaderRequest<>(replica, timeoutMs);
        replica.getRequests().add(request);
        request.runStep(() -> operation.accept(request));
        return request.result;
    }

    Replica getReplica() {
        return replica;
    }

    /** Continues with {@code nextStep} when {@code future} succeeds; the future is cancelled if the request ends first. */
    <V> void awaitFuture(CompletableFuture<V> future, Consumer<V> nextStep) {
        pendingStep = future;
        replica.getShard()
                .getLoop()
                .handleCompletion(
                        future,
                        value -> runStep(() -> nextStep.accept(value)),
                        failure -> failRequest(
                                failure instanceof RequestException refusal
                                        ? refusal
                                        : new RequestException(
                                                Errors.REQUEST_TIMED_OUT,
                                                "The request for %s has no known outcome: %s"
                                                        .formatted(replica, failure))));
    }

    /** Continues with {@code nextStep} when an ISR of minimum size has confirmed the leader epoch. */
    void awaitConfirmation(Runnable nextStep) {
        awaitFuture(replica.requireWriter().getLeader().confirmLeadership(), ignored -> nextStep.run());
    }

    /** Continues with {@code nextStep} when the controller has accepted {@code request}. */
    void awaitController(ControllerRequest<?> request, Runnable nextStep) {
        awaitFuture(replica.getShard().getContext().controller().sendRequest(request), ignored -> nextStep.run());
    }

    /** Continues with {@code nextStep} when {@code condition}, which depends only on the metadata, holds. */
    void awaitMetadata(BooleanSupplier condition, Runnable nextStep) {
        metadataCheck = () -> {
            if (condition.getAsBoolean()) {
                metadataCheck = null;
                nextStep.run();
            }
        };
        metadataCheck.run();
    }

    void completeRequest(T value) {
        if (result.complete(value)) {
            releaseResources();
        }
    }

    void onMetadataChanged() {
        if (replica.isDeleted() || replica.getState().leaderEpoch() != leaderEpoch) {
            failRequest(replica.createNotLeaderException());
        } else if (metadataCheck != null) {
            runStep(metadataCheck);
        }
    }

    private void runStep(Runnable step) {
        try {
            if (!result.isDone()) {
                step.run();
            }
        } catch (RequestException e) {
            failRequest(e);
        }
    }

    private void failRequest(RequestException failure) {
        if (result.completeExceptionally(failure)) {
            releaseResources();
        }
    }

    private void releaseResources() {
        timer.cancel();
        replica.getRequests().remove(this);
        if (pendingStep != null) {
            pendingStep.cancel(false);
        }
    }
}
