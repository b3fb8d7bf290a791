package io.tierlog.common;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Counts durations in fixed buckets, ten per decade from 1 ms to 10 s. Thread-safe, and takes no lock. */
public final class Histogram {
    private static final long[] UPPER_BOUND_NANOS = computeUpperBounds();

    /** The inclusive upper bounds of all buckets but the last, which has none. */
    public static final List<Duration> UPPER_BOUNDS =
            Arrays.stream(UPPER_BOUND_NANOS).mapToObj(Duration::ofNanos).toList();

    private final LongAdder[] bucketCounts =
            Stream.generate(LongAdder::new).limit(UPPER_BOUNDS.size() + 1L).toArray(LongAdder[]::new);
    private final LongAdder sumNanos = new LongAdder();

    Histogram() {}

    public void recordDuration(long durationNanos) {
        recordDurations(durationNanos, 1);
    }

    /** Records {@code count} events of {@code durationNanos} each. A negative duration counts as 0. */
    public void recordDurations(long durationNanos, long count) {
        int index = Arrays.binarySearch(UPPER_BOUND_NANOS, durationNanos);
        bucketCounts[index >= 0 ? index : -index - 1].add(count);
        sumNanos.add(Math.max(0, durationNanos) * count);
    }

    /** Returns the count of each bucket alone, not the cumulative counts. */
    public long[] getBucketCounts() {
        return Arrays.stream(bucketCounts).mapToLong(LongAdder::sum).toArray();
    }

    public long getSumNanos() {
        return sumNanos.sum();
    }

    /**
     * Returns the {@code quantile} (0 to 1) of {@code bucketCounts} in milliseconds, interpolated within its bucket, or
     * 0 if all counts are 0. The result is at most the highest of {@link #UPPER_BOUNDS}.
     */
    public static double estimateQuantileMs(long[] bucketCounts, double quantile) {
        double remainingCount = quantile * (double) Arrays.stream(bucketCounts).sum();
        if (remainingCount == 0) {
            return 0;
        }
        double lowerNanos = 0;
        for (int index = 0; index < UPPER_BOUND_NANOS.length; index++) {
            double count = (double) bucketCounts[index];
            double upperNanos = (double) UPPER_BOUND_NANOS[index];
            if (remainingCount <= count) {
                return (lowerNanos + (upperNanos - lowerNanos) * remainingCount / count) / 1e6;
            }
            remainingCount -= count;
            lowerNanos = upperNanos;
        }
        return lowerNanos / 1e6;
    }

    private static long[] computeUpperBounds() {
        LongStream.Builder micros = LongStream.builder().add(100).add(250).add(500);
        for (long scale = 10; scale <= 10_000; scale *= 10) {
            for (long step : new long[] {100, 125, 150, 200, 250, 300, 400, 500, 600, 800}) {
                micros.add(step * scale);
            }
        }
        return micros.add(10_000_000).build().map(bound -> bound * 1000).toArray();
    }
}
