package io.tierlog.coordinator.participant;

import io.tierlog.common.RequestException;
import org.apache.kafka.common.protocol.Errors;

/**
 * What a request says about the transaction of its records or offsets.
 *
 * @param addsParticipant whether the write adds its partition to the transaction (KIP-890); otherwise the client has added it
 * @param connectionNanos when the connection of a Produce request was accepted, on this broker's monotonic clock
 */
public record TransactionalWrite(String transactionalId, boolean addsParticipant, long connectionNanos) {
    public static final int MAX_ID_LENGTH = 1024;

    public TransactionalWrite {
        validateId(transactionalId);
    }

    /** Creates a write that the participant does not order by its connection. */
    public TransactionalWrite(String transactionalId, boolean addsParticipant) {
        this(transactionalId, addsParticipant, Long.MIN_VALUE);
    }

    public static void validateId(String transactionalId) {
        if (transactionalId.isEmpty() || transactionalId.length() > MAX_ID_LENGTH) {
            throw new RequestException(
                    Errors.INVALID_REQUEST,
                    "transactional.id has length=%d, outside [1, %d]"
                            .formatted(transactionalId.length(), MAX_ID_LENGTH));
        }
    }
}
