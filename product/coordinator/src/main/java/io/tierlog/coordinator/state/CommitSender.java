package io.tierlog.coordinator.state;

import io.tierlog.coordinator.participant.ProducerIdentity;
import io.tierlog.metadata.Link;
import org.jspecify.annotations.Nullable;

/**
 * The origin of an offset commit or deletion.
 *
 * @param name the transactional id of {@code producer}, or else the client id
 * @param producer null unless the commit is part of a transaction
 * @param connectionNanos when the sender's connection was accepted, on this broker's monotonic clock
 */
public record CommitSender(String name, @Nullable ProducerIdentity producer, long connectionNanos) {
    boolean isLink() {
        return producer == null && name.equals(Link.OFFSETS_CLIENT_ID);
    }
}
