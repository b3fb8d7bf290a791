package io.tierlog.broker.admin;

import io.tierlog.broker.partition.ServedPartition;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;
import io.tierlog.metadata.rpc.ControllerClient;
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
public final class LeaderRequest<T> {
    private static final int MIN_TIMEOUT_MS = 1_000;

    private final EventLoop loop;
    private final ControllerClient controller;
    private final ServedPartition partition;
    private final Runnable metadataListener = this::onMetadataChanged;
    private final int leaderEpoch;
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final Timer timer;
    private @Nullable CompletableFuture<?> pendingStep;
    private @Nullable Runnable metadataCheck;

    private LeaderRequest(EventLoop loop, ControllerClient controller, ServedPartition partition, int timeoutMs) {
        this.loop = loop;
        this.controller = controller;
        this.partition = partition;

        this.leaderEpoch = partition.getState().leaderEpoch();
        this.timer = loop.schedule(
                Duration.ofMillis(Math.max(timeoutMs, MIN_TIMEOUT_MS)),
                () -> failRequest(new RequestException(
                        Errors.REQUEST_TIMED_OUT,
                        "The request for %s did not complete within timeoutMs=%d".formatted(partition, timeoutMs))));
    }

    /** Checks that {@code partition} leads, and starts {@code operation}, which finally completes the request. */
    public static <T> CompletableFuture<T> runRequest(
            EventLoop loop,
            ControllerClient controller,
            ServedPartition partition,
            int leaderEpoch,
            int timeoutMs,
            Consumer<LeaderRequest<T>> operation) {
        partition.checkLeader(leaderEpoch);
        LeaderRequest<T> request = new LeaderRequest<>(loop, controller, partition, timeoutMs);
        partition.addMetadataListener(request.metadataListener);
        request.runStep(() -> operation.accept(request));
        return request.result;
    }

    ServedPartition getPartition() {
        return partition;
    }

    /** Continues with {@code nextStep} when {@code future} succeeds; the future is cancelled if the request ends first. */
    <V> void awaitFuture(CompletableFuture<V> future, Consumer<V> nextStep) {
        pendingStep = future;
        loop.handleCompletion(
                future,
                value -> runStep(() -> nextStep.accept(value)),
                failure -> failRequest(
                        failure instanceof RequestException refusal
                                ? refusal
                                : new RequestException(
                                        Errors.REQUEST_TIMED_OUT,
                                        "The request for %s has no known outcome: %s".formatted(partition, failure))));
    }

    /** Continues with {@code nextStep} when an ISR of minimum size has confirmed the leader epoch. */
    void awaitConfirmation(Runnable nextStep) {
        partition.checkNotIsolated();
        awaitFuture(partition.requireLeadership().confirmLeadership(), ignored -> nextStep.run());
    }

    /** Continues with {@code nextStep} when the controller has accepted {@code request}. */
    void awaitController(ControllerRequest<?> request, Runnable nextStep) {
        partition.checkNotIsolated();
        awaitFuture(controller.sendRequest(request), ignored -> nextStep.run());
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

    private void onMetadataChanged() {
        if (partition.isDeleted()
                || partition.isIsolated()
                || partition.getState().leaderEpoch() != leaderEpoch) {
            failRequest(partition.createNotLeaderException());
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
        partition.removeMetadataListener(metadataListener);
        if (pendingStep != null) {
            pendingStep.cancel(false);
        }
    }
}
