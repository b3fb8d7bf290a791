package io.tierlog.tiering.health;

import io.tierlog.common.Backoff;
import io.tierlog.common.Metrics;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The backoff and the failure log of one broker's retried tiering operations. Thread-safe. */
public final class RetryPolicy {
    private static final Logger LOG = LoggerFactory.getLogger(RetryPolicy.class);
    private static final long LOG_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

    private final Clock clock;
    private final RandomGenerator random;
    private final LongAdder failureCount;
    private final Map<String, Long> nextLogNanosByOperation = new HashMap<>();

    public RetryPolicy(Clock clock, RandomGenerator random, Metrics metrics) {
        this.clock = clock;
        this.random = random;
        this.failureCount = metrics.createCounter(
                "tiering_retried_failures_total",
                "Failed controller requests, page loads, cold reads and checks that are retried.");
    }

    public Backoff createBackoff() {
        return Backoff.createForStoreCalls(random);
    }

    /** Counts a failure, and logs it at most every 10 s for each {@code operation}, which is a constant. */
    public synchronized void recordFailure(String operation, PartitionId partitionId, Throwable error) {
        failureCount.increment();
        long nowNanos = clock.getMonotonicNanos();
        if (nowNanos - nextLogNanosByOperation.getOrDefault(operation, nowNanos) >= 0) {
            nextLogNanosByOperation.put(operation, nowNanos + LOG_INTERVAL_NANOS);
            LOG.warn(
                    "{} of partition={} failed and will be retried (logged at most every 10 s): {}",
                    operation,
                    partitionId,
                    Futures.unwrapCause(error).toString());
        }
    }
}
