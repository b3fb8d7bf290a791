package io.tierlog.metadata.rpc;

import java.util.concurrent.CompletableFuture;

/** Sends requests to the active controller. Thread-safe. */
public interface ControllerClient {
    /**
     * Sends {@code request} once the active controller is known, and never sends a change again after it may have arrived.
     * There are three outcomes. The future succeeds if the request is committed. It fails with {@link RequestException}
     * if the request is rejected. In both cases an image that reflects the decision has been queued on every shard
     * before. It fails with {@link TimeoutException}, within a few seconds, if the outcome is unknown: the request may
     * be committed now or later, and the caller may delete nothing because of it.
     */
    <R> CompletableFuture<R> sendRequest(ControllerRequest<R> request);

    /** Returns false while this client is known to have no session with an active controller. */
    default boolean isConnected() {
        return true;
    }
}
