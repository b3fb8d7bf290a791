package io.tierlog.tiering.tail;

import java.time.Duration;

/**
 * Limits redundant bytes to the bandwidth that the store has shown. Every PUT draws on a token bucket, and only redundancy waits for it.
 * The bucket's rate rises slowly to half as much again as is sent, and falls when all PUTs of a period are delayed. Not thread-safe.
 */
final class SpareBandwidth {
    private static final long PERIOD_NANOS = Duration.ofMillis(500).toNanos();

    /** In a period with fewer samples, independent delays could all be long. */
    private static final int MIN_SAMPLE_COUNT = 8;

    private static final long MAX_QUEUE_NANOS = Duration.ofMillis(30).toNanos();
    private static final double BURST_SECONDS = 0.2;
    private static final double MIN_BYTES_PER_SECOND = 100_000;
    private static final double INCREASE_FACTOR = 1.05;
    private static final double DECREASE_FACTOR = 0.8;

    private static final double MAX_HEADROOM_FACTOR = 1.5;

    private double bytesPerSecond = MIN_BYTES_PER_SECOND;

    /** When the bytes sent so far would have left a link of {@code bytesPerSecond}. */
    private long idleNanos;

    private long periodStartNanos;
    private long periodBytes;
    private int periodSampleCount;
    private long periodQueueNanos = Long.MAX_VALUE;

    /** Returns whether {@code sizeBytes} may be sent now although they are redundant. */
    boolean admitsBytes(long sizeBytes, long nowNanos) {
        return Math.max(0, idleNanos - nowNanos) / 1e9 + sizeBytes / bytesPerSecond <= BURST_SECONDS;
    }

    void recordSent(int sizeBytes, long nowNanos) {
        periodBytes += sizeBytes;
        idleNanos = Math.min(
                Math.max(idleNanos, nowNanos) + (long) (1e9 * sizeBytes / bytesPerSecond), nowNanos + PERIOD_NANOS);
    }

    /** Records a successful PUT that took {@code extraNanos} longer than {@link PutLatencies#getBaseNanos}. */
    void recordResponse(long extraNanos, long nowNanos) {
        periodQueueNanos = Math.min(periodQueueNanos, extraNanos);
        if (++periodSampleCount < MIN_SAMPLE_COUNT || nowNanos - periodStartNanos < PERIOD_NANOS) {
            return;
        }
        double sentBytesPerSecond = periodBytes * 1e9 / (nowNanos - periodStartNanos);
        if (periodQueueNanos > MAX_QUEUE_NANOS) {
            bytesPerSecond =
                    Math.max(MIN_BYTES_PER_SECOND, DECREASE_FACTOR * Math.min(bytesPerSecond, sentBytesPerSecond));
        } else if (bytesPerSecond < MAX_HEADROOM_FACTOR * sentBytesPerSecond) {
            bytesPerSecond = Math.max(INCREASE_FACTOR * bytesPerSecond, sentBytesPerSecond);
        }
        periodStartNanos = nowNanos;
        periodBytes = 0;
        periodSampleCount = 0;
        periodQueueNanos = Long.MAX_VALUE;
    }
}
