package io.tierlog.localstore.proxy;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Paces the bodies that share it. Thread-safe. */
final class BandwidthLimit {
    /** Unused bandwidth of this recent period stays available, which compensates for late wake-ups. */
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final long bytesPerSecond;
    private final CountDownLatch removal;
    private long nextTransferNanos = System.nanoTime();

    /** Every wait ends when {@code removal} is released. */
    BandwidthLimit(long bytesPerSecond, CountDownLatch removal) {
        this.bytesPerSecond = bytesPerSecond;
        this.removal = removal;
    }

    void waitForBandwidth(int byteCount) throws InterruptedException {
        removal.await(reserveBandwidth(byteCount, System.nanoTime()), TimeUnit.NANOSECONDS);
    }

    /** Returns the nanoseconds from {@code nowNanos} until the transfer of {@code byteCount} bytes is due. */
    synchronized long reserveBandwidth(int byteCount, long nowNanos) {
        nextTransferNanos = Math.max(nextTransferNanos, nowNanos - BURST_NANOS)
                + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
        return nextTransferNanos - nowNanos;
    }
}
