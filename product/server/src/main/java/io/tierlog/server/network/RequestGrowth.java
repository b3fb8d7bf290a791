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

    private int sampleCount;
    private double meanNanos;
    private double meanRecordCount;
    private double timeVariance;
    private double covariance;

    void addSample(long intervalNanos, long recordCount) {
        sampleCount = Math.min(sampleCount + 1, MAX_SAMPLE_COUNT);
        double weight = 1.0 / sampleCount;
        double timeError = intervalNanos - meanNanos;
        double countError = recordCount - meanRecordCount;
        meanNanos += weight * timeError;
        meanRecordCount += weight * countError;
        timeVariance = (1 - weight) * (timeVariance + weight * timeError * timeError);
        covariance = (1 - weight) * (covariance + weight * timeError * countError);
    }

    boolean isProportional() {
        return sampleCount >= MIN_SAMPLE_COUNT
                && covariance * meanNanos > MIN_ELASTICITY * timeVariance * meanRecordCount;
    }
}
