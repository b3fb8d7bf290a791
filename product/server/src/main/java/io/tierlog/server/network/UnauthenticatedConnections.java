package io.tierlog.server.network;

import java.util.LinkedHashMap;

/** Bounds the number and the lifetime of a shard's connections that have not authenticated. Owned by the shard. */
final class UnauthenticatedConnections {
    private static final int EVICTION_AGE_DIVISOR = 10;

    private final int maxCount;
    private final long timeoutNanos;
    private final LinkedHashMap<ClientConnection, Long> acceptNanos = new LinkedHashMap<>();

    UnauthenticatedConnections(ListenerSecurity security) {
        this.maxCount = security.maxUnauthenticatedConnections();
        this.timeoutNanos = security.authenticationTimeout().toNanos();
    }

    /** Returns false if the connection must be refused. */
    boolean addConnection(ClientConnection connection, long nowNanos) {
        // Closing younger ones could keep every login of a reconnecting fleet from finishing.
        if (acceptNanos.size() >= maxCount && !closeOldest(nowNanos - timeoutNanos / EVICTION_AGE_DIVISOR)) {
            return false;
        }
        acceptNanos.put(connection, nowNanos);
        return true;
    }

    void removeConnection(ClientConnection connection) {
        acceptNanos.remove(connection);
    }

    void closeExpired(long nowNanos) {
        while (closeOldest(nowNanos - timeoutNanos)) {
            // Each call closes one connection.
        }
    }

    private boolean closeOldest(long deadlineNanos) {
        if (acceptNanos.isEmpty() || acceptNanos.firstEntry().getValue() - deadlineNanos > 0) {
            return false;
        }
        acceptNanos.pollFirstEntry().getKey().close();
        return true;
    }
}
