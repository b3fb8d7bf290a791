package io.tierlog.coordinator.participant;

/**
 * The decision on one transaction.
 *
 * @param number counts the transactions of {@code producer} from 0. Without KIP-890, several share one epoch
 * @param endsEpoch whether {@code producer} can have no later transaction
 * @param remoteAck whether the transaction includes a topic with {@code remote.ack.enable}. Such a commit follows a
 *     {@link TransactionRequest.Persist} of every participant
 */
public record Outcome(
        ProducerIdentity producer, long number, boolean committed, boolean endsEpoch, boolean remoteAck) {}
