package io.tierlog.coordinator.transaction;

import io.tierlog.common.RequestException;
import org.apache.kafka.common.protocol.Errors;

/**
 * The connection that the producer of one transactional id uses, identified by its accept time. Without KIP-890, nothing else
 * distinguishes a request that was delayed on an abandoned connection from one of the current transaction.
 */
final class ProducerConnection {
    private long minConnectionNanos = Long.MIN_VALUE;
    private long refusedConnectionNanos = Long.MIN_VALUE;

    /** Treats the connections that were accepted before {@code connectionNanos} as possibly abandoned. */
    void setConnection(long connectionNanos) {
        minConnectionNanos = connectionNanos;
        refusedConnectionNanos = Long.MIN_VALUE;
    }

    /**
     * Throws a retriable error for the first request of a possibly abandoned connection. A producer has one request in flight, so
     * a second one proves that it still uses the connection.
     */
    void admitRequest(String transactionalId, long connectionNanos) {
        if (connectionNanos < minConnectionNanos && connectionNanos != refusedConnectionNanos) {
            refusedConnectionNanos = connectionNanos;
            throw new RequestException(
                    Errors.CONCURRENT_TRANSACTIONS,
                    "transactionalId=%s may have sent later requests on a newer connection".formatted(transactionalId));
        }
        setConnection(connectionNanos);
    }
}
