package io.tierlog.tiering.segment;

import java.util.function.LongSupplier;

/**
 * Bounds the segments of one broker that were closed early and still await their upload. Closing all at once would start
 * a burst of encoding and make every object small, although uploading a few usually ends the pressure. Thread-safe.
 */
public final class EarlyCloseBudget {
    private static final long MAX_LIMIT_BYTES = 256L << 20;
    private static final int CAPACITY_DIVISOR = 16;

    private final LongSupplier capacityBytes;
    private long reservedBytes;

    public EarlyCloseBudget(LongSupplier capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Reserves {@code sizeBytes} if they fit or nothing is reserved, and returns whether it did. */
    synchronized boolean tryReserve(long sizeBytes) {
        long limitBytes = Math.min(MAX_LIMIT_BYTES, capacityBytes.getAsLong() / CAPACITY_DIVISOR);
        if (reservedBytes > 0 && reservedBytes + sizeBytes > limitBytes) {
            return false;
        }
        reservedBytes += sizeBytes;
        return true;
    }

    synchronized void releaseBytes(long sizeBytes) {
        reservedBytes -= sizeBytes;
    }
}
