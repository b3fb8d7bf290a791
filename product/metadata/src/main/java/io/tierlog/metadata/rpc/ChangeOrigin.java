package io.tierlog.metadata.rpc;

import io.tierlog.metadata.access.Requester;
import org.jspecify.annotations.Nullable;

/**
 * The client request that causes a change.
 *
 * @param arrival null if the change cannot undo a later one, as for the automatic creation of a topic
 */
public record ChangeOrigin(Requester requester, @Nullable Arrival arrival) {
    /**
     * Where and when a broker received the request.
     *
     * @param connectionId the accept time of the client's connection, on the monotonic clock of that broker
     * @param clusterTimeMs a lower bound
     * @param brokerNanos a lower bound, on the monotonic clock of that broker
     */
    public record Arrival(long connectionId, long clusterTimeMs, long brokerNanos) {}
}
