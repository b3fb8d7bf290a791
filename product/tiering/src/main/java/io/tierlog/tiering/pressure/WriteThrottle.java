package io.tierlog.tiering.pressure;

import io.tierlog.tiering.limit.DecayingRate;
import java.time.Duration;

/**
 * The write quota of one leader under disk pressure. Owned by the shard's event loop. As pressure rises from {@link
 * DiskMonitor#THROTTLE_PRESSURE} to 1, the quota falls from the partition's earlier rate to a sixteenth of it. The backlog
 * integrates ingest minus uploads, so it settles where the two are equal, without an estimate of the upload rate.
 */
public final class WriteThrottle {
    private static final double MIN_REFERENCE_BYTES_PER_SECOND = 64 << 10;
    private static final double MAX_HALVING_COUNT = 4;
    private static final long BURST_NANOS = Duration.ofMillis(50).toNanos();
    private static final long MAX_EXCESS_NANOS = Duration.ofSeconds(5).toNanos();

    private DecayingRate rate;
    private long uncountedBytes;
    private double referenceBytesPerSecond;
    private boolean throttling;
    private long throttleEndNanos;

    public WriteThrottle(long nowNanos) {
        this.rate = new DecayingRate(0, nowNanos);
        this.throttleEndNanos = nowNanos;
    }

    /** Counts a write below {@link DiskMonitor#THROTTLE_PRESSURE}. It is on the hot path. */
    public void recordUnthrottledWrite(int sizeBytes) {
        uncountedBytes += sizeBytes;
        throttling = false;
    }

    /** Adds the recent writes to the measured rate. */
    public void updateRate(long nowNanos) {
        rate = rate.addBytes(uncountedBytes, nowNanos);
        uncountedBytes = 0;
        referenceBytesPerSecond =
                throttling ? Math.max(referenceBytesPerSecond, rate.bytesPerSecond()) : rate.bytesPerSecond();
    }

    /**
     * Counts a write at or above {@link DiskMonitor#THROTTLE_PRESSURE}, and returns its producer's delay.
     *
     * @param backlogShare the partition's backlog relative to the mean, at most 1; a small backlog is hardly throttled
     */
    public int computeDelayMs(float pressure, double backlogShare, int sizeBytes, long nowNanos) {
        uncountedBytes += sizeBytes;
        throttling = true;
        double severity = (pressure - DiskMonitor.THROTTLE_PRESSURE) / (1 - DiskMonitor.THROTTLE_PRESSURE);
        double quotaBytesPerSecond = Math.max(MIN_REFERENCE_BYTES_PER_SECOND, referenceBytesPerSecond)
                * StrictMath.pow(0.5, MAX_HALVING_COUNT * severity * backlogShare);
        long excessNanos = Math.min(
                MAX_EXCESS_NANOS,
                Math.max(0, throttleEndNanos - nowNanos) + (long) (sizeBytes * 1e9 / quotaBytesPerSecond));
        throttleEndNanos = nowNanos + excessNanos;
        return (int) (Math.max(0, excessNanos - BURST_NANOS) * backlogShare / 1e6);
    }
}
