package io.tierlog.coordinator.transaction;

import io.tierlog.common.RequestException;
import org.apache.kafka.common.protocol.Errors;

/**
 * The connection that the producer of one transactional id uses, identified by its accept time. Without KIP-890, nothing else
 * distinguishes a request that was delayed on an abandoned connection from one of the current transaction.
 */
final class ProducerConnection {
    private long minConnectionNanos = Long.MIN_VALUE;
    private long refusedInitNanos = Long.MIN_VALUE;

    /** Treats the connections that were accepted before {@code connectionNanos} as possibly abandoned. */
    void setConnection(long connectionNanos) {
        minConnectionNanos = connectionNanos;
    }

    /**
     * Throws NETWORK_EXCEPTION for a possibly abandoned connection, which the caller must close: clients pipeline their requests,
     * so only a new connection proves that one is current.
     */
    void admitRequest(String transactionalId, long connectionNanos) {
        if (connectionNanos < minConnectionNanos) {
            throw new RequestException(
                    Errors.NETWORK_EXCEPTION,
                    "transactionalId=%s may have sent later requests on a newer connection".formatted(transactionalId));
        }
        setConnection(connectionNanos);
    }

    /**
     * Throws a retriable error for the first InitProducerId of a possibly abandoned connection. No client pipelines two of them, so
     * the second is a retry. KafkaJS would not repeat it after a closed connection.
     */
    void admitInitialization(String transactionalId, long connectionNanos) {
        if (connectionNanos < minConnectionNanos && connectionNanos != refusedInitNanos) {
            refusedInitNanos = connectionNanos;
            throw new RequestException(
                    Errors.CONCURRENT_TRANSACTIONS,
                    "transactionalId=%s has a newer connection".formatted(transactionalId));
        }
        refusedInitNanos = Long.MIN_VALUE;
    }
}
