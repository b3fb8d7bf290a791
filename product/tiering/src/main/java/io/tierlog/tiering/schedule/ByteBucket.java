package io.tierlog.tiering.schedule;

/** A token bucket of bytes that can be overdrawn. A new rate applies to the existing debt too. Not thread-safe. */
final class ByteBucket {
    private double burstSeconds;
    private double bytesPerSecond = Double.POSITIVE_INFINITY;
    private double balanceBytes;
    private long updatedNanos;

    boolean isUnlimited() {
        return bytesPerSecond == Double.POSITIVE_INFINITY;
    }

    /** {@code newBytesPerSecond} is positive, and may be infinite, as it is at first. Unused rate accumulates for {@code newBurstSeconds}. */
    void setRate(double newBytesPerSecond, double newBurstSeconds, long nowNanos) {
        balanceBytes = isUnlimited() ? 0 : computeBalanceBytes(nowNanos);
        updatedNanos = nowNanos;
        bytesPerSecond = newBytesPerSecond;
        burstSeconds = newBurstSeconds;
    }

    double computeBalanceBytes(long nowNanos) {
        return isUnlimited()
                ? Double.POSITIVE_INFINITY
                : Math.min(
                        balanceBytes + bytesPerSecond * (nowNanos - updatedNanos) / 1e9, bytesPerSecond * burstSeconds);
    }

    /** Takes {@code sizeBytes}, but leaves a debt of at most {@code maxDebtSeconds}. */
    void takeBytes(long sizeBytes, double maxDebtSeconds, long nowNanos) {
        balanceBytes = Math.max(computeBalanceBytes(nowNanos) - sizeBytes, -maxDebtSeconds * bytesPerSecond);
        updatedNanos = nowNanos;
    }

    /** Returns the time until the debt is repaid, or 0. */
    long computeDelayNanos(long nowNanos) {
        double debtBytes = -computeBalanceBytes(nowNanos);
        return debtBytes < 1 ? 0 : (long) Math.ceil(debtBytes / bytesPerSecond * 1e9);
    }
}
