package io.tierlog.server.api;

import io.tierlog.common.Endpoint;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.access.Permissions;
import io.tierlog.metadata.access.Requester;
import io.tierlog.metadata.rpc.ChangeOrigin;
import io.tierlog.server.network.ClientConnection;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;

/**
 * The origin of one request. The handler runs on {@code loop}.
 *
 * @param clientConnection used only on its shard; null for a request that a reader has forwarded
 * @param connectionNanos when the client's connection was accepted, here or by a reader, on this node's monotonic clock
 * @param orderListener see {@link ClientConnection#createOrderListener}
 * @param arrival set for an administrative change
 */
public record RequestContext(
        RequestHeader header,
        @Nullable ClientConnection clientConnection,
        @Nullable Permissions grantedPermissions,
        EventLoop loop,
        long connectionNanos,
        Runnable orderListener,
        ChangeOrigin.@Nullable Arrival arrival) {
    public RequestContext(
            RequestHeader header,
            ClientConnection connection,
            @Nullable Permissions permissions,
            EventLoop loop,
            Runnable orderListener) {
        this(header, connection, permissions, loop, connection.getAcceptNanos(), orderListener, null);
    }

    public RequestContext withArrival(ChangeOrigin.Arrival newArrival) {
        return new RequestContext(
                header, clientConnection, grantedPermissions, loop, connectionNanos, orderListener, newArrival);
    }

    public ClientConnection connection() {
        return Objects.requireNonNull(clientConnection);
    }

    /** Returns what the sender could do when the request arrived. A login request has no permissions. */
    public Permissions getPermissions() {
        return Objects.requireNonNull(grantedPermissions);
    }

    /** Returns the address of {@code broker} for the listener on which the request arrived. */
    public Endpoint selectAddress(BrokerRegistration broker) {
        return broker.selectClientAddress(connection().isExternal());
    }

    /** Returns whether a request failed because it may have been delayed, so that its client must connect again. */
    public static boolean requiresNewConnection(@Nullable Throwable failure) {
        return failure != null
                && Futures.unwrapCause(failure) instanceof RequestException refusal
                && refusal.getError() == Errors.NETWORK_EXCEPTION;
    }

    /** Returns {@code result}, and closes the client's connection first if its failure {@link #requiresNewConnection}. */
    public <T> CompletableFuture<T> closeIfAbandoned(CompletableFuture<T> result) {
        return result.whenComplete((_, failure) -> {
            if (clientConnection != null && requiresNewConnection(failure)) {
                clientConnection.closeChannel();
            }
        });
    }

    public Requester getRequester() {
        return getPermissions().getRequester();
    }

    public ChangeOrigin getOrigin() {
        return new ChangeOrigin(getRequester(), arrival);
    }

    public short getVersion() {
        return header.apiVersion();
    }
}
