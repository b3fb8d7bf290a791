package io.tierlog.objectstore.s3;

import io.tierlog.common.Metrics;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/**
 * Selects the PUTs whose connections are replaced: those that take several times the median of their size, which is about the slowest 1%
 * on Amazon S3. Thread-safe.
 */
final class SlowPutDetector {
    private static final int SLOW_FACTOR = 4;
    private static final long MIN_SLOW_NANOS = Duration.ofMillis(100).toNanos();
    private static final double MEDIAN_STEP_FACTOR = 1.1;

    /** If more PUTs are slow, the cause is not one connection, and each new one costs a handshake. */
    private static final int MIN_PUT_COUNT_PER_REPLACEMENT = 10;

    /** By the number of leading zeros of the size; 0 without a sample. */
    private final double[] mediansNanos = new double[Integer.SIZE + 1];

    private final LongAdder replacementCount;
    private int putCount;

    SlowPutDetector(Metrics metrics) {
        replacementCount = metrics.createCounter(
                "store_replaced_connections_total",
                "Connections to the object store that were closed after a slow PUT.");
    }

    /** Records a successful PUT, and returns whether its connection should be replaced. */
    synchronized boolean recordPut(int sizeBytes, long durationNanos) {
        int index = Integer.numberOfLeadingZeros(sizeBytes);
        double medianNanos = mediansNanos[index] == 0 ? Math.max(1, durationNanos) : mediansNanos[index];
        mediansNanos[index] =
                durationNanos > medianNanos ? medianNanos * MEDIAN_STEP_FACTOR : medianNanos / MEDIAN_STEP_FACTOR;
        putCount = Math.min(putCount + 1, MIN_PUT_COUNT_PER_REPLACEMENT);
        if (putCount < MIN_PUT_COUNT_PER_REPLACEMENT
                || durationNanos < Math.max((double) MIN_SLOW_NANOS, SLOW_FACTOR * medianNanos)) {
            return false;
        }
        putCount = 0;
        replacementCount.increment();
        return true;
    }
}
