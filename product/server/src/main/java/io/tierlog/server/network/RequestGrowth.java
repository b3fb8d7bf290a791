package io.tierlog.server.network;

/**
 * An exponentially weighted regression of a request's record count on the time for which its producer's window was full. Only if
 * the count grows in proportion does a later response cost no throughput. It does not for a client that sends one record
 * or one partition per request, or whose threads each wait for their acknowledgement.
 */
final class RequestGrowth {
    private static final int MIN_SAMPLE_COUNT = 8;
    private static final int MAX_SAMPLE_COUNT = 128;

    /** The relative growth of the record count, divided by that of the time. It is 1 for independent arrivals. */
    private static final double MIN_ELASTICITY = 2.0 / 3;

    /** The number of recent requests that determine the producer's current rate. */
    private static final int RATE_REQUEST_COUNT = 16;

    private double recentNanos;
    private double recentRecordCount;
    private int sampleCount;
    private double meanIntervalNanos;
    private double meanSizeNanos;
    private double intervalVariance;
    private double covariance;

    /** Adds a request that has started {@code intervalNanos} after the previous one. */
    void addRequest(long intervalNanos, long recordCount, boolean followsFullWindow) {
        recentNanos += intervalNanos - recentNanos / RATE_REQUEST_COUNT;
        recentRecordCount += recordCount - recentRecordCount / RATE_REQUEST_COUNT;
        if (followsFullWindow && recordCount > 0) {
            // The size is the time that the records take at the current rate, so a change of that rate does not distort
            // the slope.
            addSample(intervalNanos, recordCount * recentNanos / recentRecordCount);
        }
    }

    boolean isProportional() {
        return sampleCount >= MIN_SAMPLE_COUNT
                && covariance * meanIntervalNanos > MIN_ELASTICITY * intervalVariance * meanSizeNanos;
    }

    private void addSample(long intervalNanos, double sizeNanos) {
        sampleCount = Math.min(sampleCount + 1, MAX_SAMPLE_COUNT);
        double weight = 1.0 / sampleCount;
        double intervalError = intervalNanos - meanIntervalNanos;
        double sizeError = sizeNanos - meanSizeNanos;
        meanIntervalNanos += weight * intervalError;
        meanSizeNanos += weight * sizeError;
        intervalVariance = (1 - weight) * (intervalVariance + weight * intervalError * intervalError);
        covariance = (1 - weight) * (covariance + weight * intervalError * sizeError);
    }
}
