package io.tierlog.broker.health;

import io.tierlog.common.RequestException;
import io.tierlog.common.io.Clock;
import io.tierlog.metadata.rpc.ControllerRequest;
import org.apache.kafka.common.protocol.Errors;

/**
 * The time until which no deletion or revocation can be acknowledged without this broker. The controller acknowledges one without a fenced
 * broker only after its lease, so the lease is renewed by proof that the broker is not fenced: from the controller, or from a majority of the
 * brokers. Renewed on the metadata client's loop, and read by any thread.
 */
public final class ServingLease {
    private static final long DURATION_NANOS = ControllerRequest.LEASE_DURATION.toNanos();

    private final Clock clock;
    private volatile long startNanos;

    /** The first lease begins before the registration, and so before any fencing. */
    public ServingLease(Clock clock) {
        this.clock = clock;
        this.startNanos = clock.getMonotonicNanos();
    }

    public boolean isValid() {
        return getAgeNanos() < DURATION_NANOS;
    }

    /** Throws the error that makes a client look for another leader, unless the lease is valid. */
    public void requireValid() {
        if (!isValid()) {
            throw new RequestException(
                    Errors.NOT_LEADER_OR_FOLLOWER,
                    "The broker's lease has expired: neither the controller nor a majority of the brokers confirms that it is active");
        }
    }

    long getAgeNanos() {
        return clock.getMonotonicNanos() - startNanos;
    }

    /** {@code requestNanos} is when the proof was requested, so that neither a delayed response nor a pause extends the lease. */
    void renewLease(long requestNanos) {
        if (requestNanos - startNanos > 0) {
            startNanos = requestNanos;
        }
    }
}
