package io.tierlog.replication.leader;

import io.tierlog.common.Metrics;
import java.util.concurrent.atomic.LongAdder;

/** What the streams of one shard have sent from the disk, and for how long {@link CatchUpPacer} has delayed that. */
record CatchUpMetrics(LongAdder sentBytes, LongAdder waitNanos) {
    static CatchUpMetrics register(Metrics metrics) {
        LongAdder waitNanos = new LongAdder();
        metrics.registerCounter(
                "replication_catch_up_wait_seconds_total",
                "The time for which the rate limit has delayed catch-ups, summed over the streams",
                () -> waitNanos.doubleValue() / 1e9);
        return new CatchUpMetrics(
                metrics.createCounter(
                        "replication_catch_up_bytes_total",
                        "Batches that leaders have sent from the disk, before compression"),
                waitNanos);
    }
}
