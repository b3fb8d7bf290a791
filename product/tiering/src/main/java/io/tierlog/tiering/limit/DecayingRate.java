package io.tierlog.tiering.limit;

/** A rate in bytes per second, averaged with exponentially decaying weights. Immutable. */
public record DecayingRate(double bytesPerSecond, long updatedNanos) {
    private static final double TIME_CONSTANT_SECONDS = 2;

    /** Returns the rate after {@code sizeBytes} more, which may be negative, have been counted at {@code nowNanos}. */
    public DecayingRate addBytes(long sizeBytes, long nowNanos) {
        double decay = StrictMath.exp((updatedNanos - nowNanos) / 1e9 / TIME_CONSTANT_SECONDS);
        return new DecayingRate(bytesPerSecond * decay + sizeBytes / TIME_CONSTANT_SECONDS, nowNanos);
    }
}
