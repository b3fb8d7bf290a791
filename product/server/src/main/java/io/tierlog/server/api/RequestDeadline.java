package io.tierlog.server.api;

import io.tierlog.common.RequestException;
import io.tierlog.common.io.Clock;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.Errors;

/** The time by which a request with the field {@code timeout_ms} is answered. */
public final class RequestDeadline {
    /** For a request whose timeout is not positive. Kafka answers those without waiting; a definite result is more useful. */
    private static final int DEFAULT_TIMEOUT_MS = 5_000;

    /** A change must not start long after its client has given up. */
    private static final int MAX_TIMEOUT_MS = 300_000;

    private final Clock clock;
    private final int timeoutMs;
    private final long startNanos;

    public RequestDeadline(Clock clock, int requestedTimeoutMs) {
        this.clock = clock;
        this.timeoutMs = requestedTimeoutMs > 0 ? Math.min(requestedTimeoutMs, MAX_TIMEOUT_MS) : DEFAULT_TIMEOUT_MS;
        this.startNanos = clock.getMonotonicNanos();
    }

    long getRemainingNanos() {
        return Math.max(0, TimeUnit.MILLISECONDS.toNanos(timeoutMs) - (clock.getMonotonicNanos() - startNanos));
    }

    /** Returns the refusal at the deadline; {@code outcome} says what became of the change. */
    RequestException createRefusal(String outcome) {
        return new RequestException(
                Errors.REQUEST_TIMED_OUT,
                "The controller quorum did not answer within timeoutMs=%d; %s".formatted(timeoutMs, outcome));
    }
}
