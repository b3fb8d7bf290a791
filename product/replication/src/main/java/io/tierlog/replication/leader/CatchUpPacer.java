package io.tierlog.replication.leader;

import java.util.concurrent.TimeUnit;

/**
 * Limits the rate at which one stream sends batches from the disk. Those batches share links and the follower's disk with
 * the batches that commits wait for, so the rate rises only while the follower syncs them within {@link #MAX_QUEUEING_NANOS}
 * of its lowest delay, or within its jitter: a busy or cold follower delays many syncs at any rate. See {@code journal/rebuild-rate.md}.
 * The minimum rate grows with time, so that every catch-up ends.  Owned by the shard's event loop.
 */
final class CatchUpPacer {
    static final long MAX_QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(15);
    static final double INITIAL_BYTES_PER_SECOND = 4e6;
    private static final double MAX_BYTES_PER_SECOND = 4e9;
    private static final double INCREASE_BYTES_PER_SECOND = 1e6;
    private static final double DECREASE_FACTOR = 0.75;

    /** The tolerated delay, in mean decreases from one delay to the next. A growing queue causes none, so it cannot raise its own limit. */
    private static final int JITTER_TOLERANCE = 6;

    private static final int JITTER_SAMPLE_COUNT = 8;
    private static final long MAX_TOLERATED_NANOS = 4 * MAX_QUEUEING_NANOS;
    private static final long MINIMUM_DOUBLING_NANOS = TimeUnit.MINUTES.toNanos(1);
    /** A read after this long without one starts another catch-up. */
    private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(10);
    /** The lateness of a timer that the following reads may make up for. */
    private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
    private long minDelayNanos = Long.MAX_VALUE;
    private long startNanos;
    private long nextReadNanos;
    private long lastDecreaseNanos;
    private long previousDelayNanos;
    private long jitterNanos;
    /** Whether a read has waited since the last increase. Otherwise something else limits the rate. */
    private boolean limiting;

    CatchUpPacer(long nowNanos) {
        startNanos = nowNanos;
        nextReadNanos = nowNanos;
        lastDecreaseNanos = nowNanos;
    }

    /** Returns how long the next read must wait. At 0 it is charged {@code maxBytes}, and must start. */
    long reserveRead(int maxBytes, long nowNanos) {
        if (nextReadNanos - nowNanos > 0) {
            limiting = true;
            return nextReadNanos - nowNanos;
        }
        if (nowNanos - nextReadNanos > IDLE_NANOS) {
            bytesPerSecond = INITIAL_BYTES_PER_SECOND;
            minDelayNanos = Long.MAX_VALUE;
            startNanos = nowNanos;
        }
        nextReadNanos = nowNanos - Math.min(nowNanos - nextReadNanos, MAX_BURST_NANOS) + convertToNanos(maxBytes);
        return 0;
    }

    /** Corrects a reservation; {@code unusedBytes} is negative after one batch that exceeded it. */
    void releaseReservedBytes(int unusedBytes) {
        nextReadNanos -= convertToNanos(unusedBytes);
    }

    /** Adapts the rate to the time that the follower took to report as synced what was sent at {@code sentNanos}. */
    void recordSync(long sentNanos, long nowNanos) {
        long delayNanos = nowNanos - sentNanos;
        minDelayNanos = Math.min(minDelayNanos, delayNanos);
        jitterNanos += (Math.clamp(previousDelayNanos - delayNanos, 0, MAX_TOLERATED_NANOS) - jitterNanos)
                / JITTER_SAMPLE_COUNT;
        previousDelayNanos = delayNanos;
        if (delayNanos - minDelayNanos
                <= Math.clamp(JITTER_TOLERANCE * jitterNanos, MAX_QUEUEING_NANOS, MAX_TOLERATED_NANOS)) {
            // The longer the feedback takes, the more increases happen before it.
            double gain = (double) MAX_QUEUEING_NANOS / (MAX_QUEUEING_NANOS + minDelayNanos);
            bytesPerSecond += limiting ? gain * INCREASE_BYTES_PER_SECOND : 0;
            limiting = false;
        } else if (sentNanos - lastDecreaseNanos >= 0) {
            bytesPerSecond *= DECREASE_FACTOR;
            lastDecreaseNanos = nowNanos;
        }
        double minimum =
                INITIAL_BYTES_PER_SECOND * StrictMath.pow(2, (double) (nowNanos - startNanos) / MINIMUM_DOUBLING_NANOS);
        bytesPerSecond = Math.min(Math.max(bytesPerSecond, minimum), MAX_BYTES_PER_SECOND);
    }

    private long convertToNanos(int byteCount) {
        return (long) (byteCount * 1e9 / bytesPerSecond);
    }
}
