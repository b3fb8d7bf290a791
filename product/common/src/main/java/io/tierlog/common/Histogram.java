package io.tierlog.common;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** Counts durations in fixed buckets. Thread-safe. */
public final class Histogram {
    /** The inclusive upper bounds of all buckets but the last, which has none. */
    public static final List<Duration> UPPER_BOUNDS = Stream.of(1, 2, 5, 10, 25, 50, 100, 250, 500, 1000, 2500, 10_000)
            .map(Duration::ofMillis)
            .toList();

    private final List<LongAdder> bucketCounts =
            Stream.generate(LongAdder::new).limit(UPPER_BOUNDS.size() + 1L).toList();
    private final LongAdder sumNanos = new LongAdder();

    Histogram() {}

    public void recordDuration(long durationNanos) {
        int index = 0;
        while (index < UPPER_BOUNDS.size()
                && durationNanos > UPPER_BOUNDS.get(index).toNanos()) {
            index++;
        }
        bucketCounts.get(index).increment();
        sumNanos.add(durationNanos);
    }

    /** Returns the count of each bucket alone, not the cumulative counts. */
    public long[] getBucketCounts() {
        return bucketCounts.stream().mapToLong(LongAdder::sum).toArray();
    }

    public long getSumNanos() {
        return sumNanos.sum();
    }
}
