package io.tierlog.server.api;

import io.tierlog.common.RequestException;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;

/** Delays the acknowledgement of a committed change that protects records or removes access, until a restore would have it. */
public final class DurableChanges {
    /** Large snapshots can take longer than one call of the controller. All calls end within a client's default request timeout. */
    private static final int MAX_CALL_COUNT = 3;

    private DurableChanges() {}

    /** Completes once the snapshots in the bucket have every committed change, and otherwise fails with KAFKA_STORAGE_ERROR. */
    public static CompletableFuture<ControllerRequest.Done> awaitSnapshot(ShardMetadata metadata) {
        return awaitSnapshot(metadata, MAX_CALL_COUNT);
    }

    private static CompletableFuture<ControllerRequest.Done> awaitSnapshot(ShardMetadata metadata, int callCount) {
        return metadata.callController(new ControllerRequest.ConfirmSnapshot()).exceptionallyCompose(failure -> {
            Throwable cause = Futures.unwrapCause(failure);
            if (callCount > 1
                    && cause instanceof RequestException refusal
                    && refusal.getError() == Errors.REQUEST_TIMED_OUT) {
                return awaitSnapshot(metadata, callCount - 1);
            }
            throw new RequestException(
                    Errors.KAFKA_STORAGE_ERROR,
                    "The change is in force, but not durable yet: a restore loses it until 'tierlog flush' succeeds. "
                            + cause.getMessage());
        });
    }
}
