package io.tierlog.tiering.schedule;

import io.tierlog.objectstore.UploadPacer;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Limits the segment uploads of one broker to the rate that {@link UploadScheduler} sets. A part has several megabytes, so both its start
 * and its body are paced. It does no I/O. Thread-safe.
 */
public final class SegmentPacer {
    /** The body of one request. */
    public final class Transfer {
        /** The next bytes must be sent by then, or the request could time out. */
        private long deadlineNanos;

        private Transfer(long nowNanos) {
            this.deadlineNanos = nowNanos + MAX_PAUSE_NANOS;
        }

        /** Has the contract of {@link UploadPacer#reserveBytes}. At its deadline, the oldest transfer exceeds the rate, and others end. */
        public long reserveBytes(int sizeBytes, long nowNanos) {
            synchronized (SegmentPacer.this) {
                expireRate(nowNanos);
                long delayNanos = bodyBucket.computeDelayNanos(nowNanos);
                wasDelayed |= delayNanos > 0;
                if (delayNanos > 0 && nowNanos < deadlineNanos) {
                    return Math.min(delayNanos, Math.min(MAX_POLL_NANOS, deadlineNanos - nowNanos));
                }
                if (delayNanos > 0 && !equals(transfers.getFirst())) {
                    return UploadPacer.ABANDON;
                }
                bodyBucket.takeBytes(sizeBytes, MAX_BODY_DEBT_SECONDS, nowNanos);
                sentBytes += sizeBytes;
                deadlineNanos = Math.min(
                        Math.max(deadlineNanos, nowNanos)
                                + sizeBytes * 1_000_000_000L / UploadPacer.MIN_BYTES_PER_SECOND,
                        nowNanos + MAX_PAUSE_NANOS);
                return 0;
            }
        }

        public void finishTransfer() {
            synchronized (SegmentPacer.this) {
                transfers.remove(this);
            }
        }
    }

    /** What the uploads did since the previous call of {@link #takeUsage}. */
    record Usage(long sentBytes, boolean wasDelayed) {}

    /** Half of the base timeout of a call, and below the 20 s after which S3 ends an idle request. */
    private static final long MAX_PAUSE_NANOS = Duration.ofSeconds(8).toNanos();

    private static final long MAX_POLL_NANOS = Duration.ofMillis(50).toNanos();
    private static final double MAX_START_DEBT_SECONDS = 600;
    private static final double MAX_BODY_DEBT_SECONDS = 10;

    private final ByteBucket startBucket = new ByteBucket();
    private final ByteBucket bodyBucket = new ByteBucket();
    private final SequencedSet<Transfer> transfers = new LinkedHashSet<>();
    private long expiryNanos;
    private long sentBytes;
    private boolean wasDelayed;

    /** Starts a request with a body of {@code sizeBytes}, or returns null if it must wait. */
    public synchronized @Nullable Transfer startTransfer(int sizeBytes, long nowNanos) {
        expireRate(nowNanos);
        if (startBucket.computeDelayNanos(nowNanos) > 0) {
            wasDelayed = true;
            return null;
        }
        startBucket.takeBytes(sizeBytes, MAX_START_DEBT_SECONDS, nowNanos);
        transfers.add(new Transfer(nowNanos));
        return transfers.getLast();
    }

    /** Sets the rate until {@code newExpiryNanos}, after which it is unlimited. */
    synchronized void setRate(double bytesPerSecond, long newExpiryNanos, long nowNanos) {
        startBucket.setRate(bytesPerSecond, 1, nowNanos);
        bodyBucket.setRate(bytesPerSecond, 0.02, nowNanos);
        expiryNanos = newExpiryNanos;
    }

    synchronized Usage takeUsage() {
        Usage usage = new Usage(sentBytes, wasDelayed);
        sentBytes = 0;
        wasDelayed = false;
        return usage;
    }

    private void expireRate(long nowNanos) {
        if (!startBucket.isUnlimited() && nowNanos > expiryNanos) {
            setRate(Double.POSITIVE_INFINITY, nowNanos, nowNanos);
        }
    }
}
