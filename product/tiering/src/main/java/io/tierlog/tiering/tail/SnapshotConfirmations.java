package io.tierlog.tiering.tail;

import io.tierlog.common.RequestException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.time.Duration;
import org.apache.kafka.common.protocol.Errors;

/** Asks the controller, in numbered rounds that callers share, whether the bucket's snapshots have the metadata so far. Owned by {@code loop}. */
final class SnapshotConfirmations {
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private final EventLoop loop;
    private final ControllerClient controller;
    private final Runnable listener;
    private long startedRound;
    private long requiredRound;
    private long confirmedRound;
    private boolean hasStoreFailure;

    /** {@code listener} runs after each confirmed round. */
    SnapshotConfirmations(EventLoop loop, ControllerClient controller, Runnable listener) {
        this.loop = loop;
        this.controller = controller;
        this.listener = listener;
    }

    /** Returns a round that starts after this call. */
    long requireRound() {
        if (isConfirmed(requiredRound)) {
            loop.execute(this::startRound);
        }
        requiredRound = startedRound + 1;
        return requiredRound;
    }

    boolean isConfirmed(long round) {
        return round <= confirmedRound;
    }

    /** Returns whether the controller has reported a failed snapshot since the last confirmed round. A timeout is no such report. */
    boolean hasStoreFailure() {
        return hasStoreFailure;
    }

    private void startRound() {
        long round = ++startedRound;
        loop.handleCompletion(
                controller.sendRequest(new ControllerRequest.ConfirmSnapshot()),
                _ -> {
                    confirmedRound = round;
                    hasStoreFailure = false;
                    if (!isConfirmed(requiredRound)) {
                        startRound();
                    }
                    listener.run();
                },
                error -> {
                    hasStoreFailure |= Futures.unwrapCause(error) instanceof RequestException rejection
                            && rejection.getError() == Errors.KAFKA_STORAGE_ERROR;
                    loop.schedule(RETRY_DELAY, this::startRound);
                });
    }
}
