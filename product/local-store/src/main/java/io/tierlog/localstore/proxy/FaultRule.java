package io.tierlog.localstore.proxy;

import java.time.Duration;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Selects requests and names the fault to inject into them. Every rule that selects a request adds its latency or
 * bandwidth limit; of the other faults, the first in the list applies.
 *
 * @param value the parameter of {@link Fault#LATENCY} and of the bandwidth limits
 * @param method an HTTP method, or null for every method
 * @param uriPattern a regular expression to find in {@code /bucket/key?query}, or null for every request
 * @param probability the fraction of the matching requests to select
 * @param interval selects only every {@code interval}th matching request
 * @param maxCount the number of requests after which the rule selects no more
 * @param p99Ms makes a latency log-normal, with {@code value} as its median; 0 for a constant latency
 * @param correlation the fraction of the latency's logarithmic variance that is common to the requests of each 250 ms
 */
public record FaultRule(
        Fault fault,
        long value,
        @Nullable String method,
        @Nullable String uriPattern,
        double probability,
        int interval,
        long maxCount,
        long p99Ms,
        double correlation) {
    public FaultRule {
        Objects.requireNonNull(fault, "fault");
        long minValue = fault.isBandwidthLimit() ? 1 : 0;
        if (value < minValue || !(probability >= 0 && probability <= 1) || interval < 1 || maxCount < 1) {
            throw new IllegalArgumentException(
                    "Rule for fault=%s needs value=%d >= %d, probability=%s in [0, 1], interval=%d >= 1 and maxCount=%d >= 1"
                            .formatted(fault, value, minValue, probability, interval, maxCount));
        }
        if ((p99Ms != 0 && (value == 0 || p99Ms < value)) || !(correlation >= 0 && correlation <= 1)) {
            throw new IllegalArgumentException(
                    "A log-normal latency needs 0 < median=%d <= p99Ms=%d, and correlation=%s in [0, 1]"
                            .formatted(value, p99Ms, correlation));
        }
        if (uriPattern != null) {
            Pattern.compile(uriPattern);
        }
    }

    /** Returns a rule that injects {@code fault} into every request. */
    public static FaultRule injectFault(Fault fault) {
        return new FaultRule(fault, 0, null, null, 1, 1, Long.MAX_VALUE, 0, 0);
    }

    public static FaultRule addLatency(Duration latency) {
        return new FaultRule(Fault.LATENCY, latency.toMillis(), null, null, 1, 1, Long.MAX_VALUE, 0, 0);
    }

    public static FaultRule limitUploads(long bytesPerSecond) {
        return new FaultRule(Fault.BANDWIDTH_LIMIT, bytesPerSecond, "PUT", null, 1, 1, Long.MAX_VALUE, 0, 0);
    }

    public static FaultRule limitDownloads(long bytesPerSecond) {
        return new FaultRule(Fault.BANDWIDTH_LIMIT, bytesPerSecond, "GET", null, 1, 1, Long.MAX_VALUE, 0, 0);
    }

    public static FaultRule limitConnections(long bytesPerSecond) {
        return new FaultRule(Fault.CONNECTION_BANDWIDTH_LIMIT, bytesPerSecond, null, null, 1, 1, Long.MAX_VALUE, 0, 0);
    }

    public FaultRule withP99(Duration p99) {
        return new FaultRule(
                fault, value, method, uriPattern, probability, interval, maxCount, p99.toMillis(), correlation);
    }

    public FaultRule withCorrelation(double newCorrelation) {
        return new FaultRule(fault, value, method, uriPattern, probability, interval, maxCount, p99Ms, newCorrelation);
    }

    public FaultRule withMethod(String newMethod) {
        return new FaultRule(fault, value, newMethod, uriPattern, probability, interval, maxCount, p99Ms, correlation);
    }

    public FaultRule withUriPattern(String newUriPattern) {
        return new FaultRule(fault, value, method, newUriPattern, probability, interval, maxCount, p99Ms, correlation);
    }

    public FaultRule withProbability(double newProbability) {
        return new FaultRule(fault, value, method, uriPattern, newProbability, interval, maxCount, p99Ms, correlation);
    }

    public FaultRule withInterval(int newInterval) {
        return new FaultRule(fault, value, method, uriPattern, probability, newInterval, maxCount, p99Ms, correlation);
    }

    public FaultRule withMaxCount(long newMaxCount) {
        return new FaultRule(fault, value, method, uriPattern, probability, interval, newMaxCount, p99Ms, correlation);
    }
}
