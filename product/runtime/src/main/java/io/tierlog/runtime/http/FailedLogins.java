package io.tierlog.runtime.http;

import io.tierlog.common.Metrics;
import io.tierlog.common.io.Clock;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts and logs the refused credentials of one HTTP port. Thread-safe. */
final class FailedLogins {
    private static final Logger LOG = LoggerFactory.getLogger(FailedLogins.class);
    private static final Duration LOG_INTERVAL = Duration.ofSeconds(10);

    private final Clock clock;
    private final LongAdder failureCount;
    private long nextLogNanos;

    FailedLogins(Clock clock, Metrics metrics) {
        this.clock = clock;
        this.failureCount = metrics.createCounter(
                "http_authentication_failures_total", "HTTP requests whose credentials were refused");
        this.nextLogNanos = clock.getMonotonicNanos();
    }

    /** The log omits the user name, because that field can contain a mistyped password. */
    synchronized void recordFailure(String host) {
        failureCount.increment();
        if (clock.getMonotonicNanos() - nextLogNanos >= 0) {
            nextLogNanos = clock.getMonotonicNanos() + LOG_INTERVAL.toNanos();
            LOG.warn(
                    "The HTTP login from host={} failed (logged at most every {} s): the user name or password is wrong, the user lacks Describe on the cluster, or this node has no current metadata",
                    host,
                    LOG_INTERVAL.toSeconds());
        }
    }
}
