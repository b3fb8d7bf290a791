package io.tierlog.coordinator.transaction;

import java.time.Duration;

/**
 * The limits of transactions.
 *
 * @param idExpiration how long a transactional id without a transaction is kept
 * @param maxProducerEpoch the last epoch of a producer id, after which the producer gets a new id
 */
public record TransactionConfig(Duration maxTimeout, Duration idExpiration, int maxProducerEpoch) {
    /** The marker that ends an epoch carries the next one, which must fit into 15 bits too. */
    public static TransactionConfig createDefault(Duration maxTimeout) {
        return new TransactionConfig(maxTimeout, Duration.ofDays(7), Short.MAX_VALUE - 1);
    }
}
