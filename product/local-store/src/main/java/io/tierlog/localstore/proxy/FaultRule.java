package io.tierlog.localstore.proxy;

import java.time.Duration;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Selects requests and names the fault to inject into them. Every rule that selects a request adds its latency or
 * bandwidth limit; of the other faults, the first in the list applies.
 *
 * @param value the parameter of {@link Fault#LATENCY} and {@link Fault#BANDWIDTH_LIMIT}
 * @param method an HTTP method, or null for every method
 * @param uriPattern a regular expression to find in {@code /bucket/key?query}, or null for every request
 * @param probability the fraction of the matching requests to select
 * @param interval selects only every {@code interval}th matching request
 * @param maxCount the number of requests after which the rule selects no more
 */
public record FaultRule(
        Fault fault,
        long value,
        @Nullable String method,
        @Nullable String uriPattern,
        double probability,
        int interval,
        long maxCount) {
    public FaultRule {
        Objects.requireNonNull(fault, "fault");
        long minValue = fault == Fault.BANDWIDTH_LIMIT ? 1 : 0;
        if (value < minValue || !(probability >= 0 && probability <= 1) || interval < 1 || maxCount < 1) {
            throw new IllegalArgumentException(
                    "Rule for fault=%s needs value=%d >= %d, probability=%s in [0, 1], interval=%d >= 1 and maxCount=%d >= 1"
                            .formatted(fault, value, minValue, probability, interval, maxCount));
        }
        if (uriPattern != null) {
            Pattern.compile(uriPattern);
        }
    }

    /** Returns a rule that injects {@code fault} into every request. */
    public static FaultRule injectFault(Fault fault) {
        return new FaultRule(fault, 0, null, null, 1, 1, Long.MAX_VALUE);
    }

    public static FaultRule addLatency(Duration latency) {
        return new FaultRule(Fault.LATENCY, latency.toMillis(), null, null, 1, 1, Long.MAX_VALUE);
    }

    public static FaultRule limitUploads(long bytesPerSecond) {
        return new FaultRule(Fault.BANDWIDTH_LIMIT, bytesPerSecond, "PUT", null, 1, 1, Long.MAX_VALUE);
    }

    public static FaultRule limitDownloads(long bytesPerSecond) {
        return new FaultRule(Fault.BANDWIDTH_LIMIT, bytesPerSecond, "GET", null, 1, 1, Long.MAX_VALUE);
    }

    public FaultRule withMethod(String newMethod) {
        return new FaultRule(fault, value, newMethod, uriPattern, probability, interval, maxCount);
    }

    public FaultRule withUriPattern(String newUriPattern) {
        return new FaultRule(fault, value, method, newUriPattern, probability, interval, maxCount);
    }

    public FaultRule withProbability(double newProbability) {
        return new FaultRule(fault, value, method, uriPattern, newProbability, interval, maxCount);
    }

    public FaultRule withInterval(int newInterval) {
        return new FaultRule(fault, value, method, uriPattern, probability, newInterval, maxCount);
    }

    public FaultRule withMaxCount(long newMaxCount) {
        return new FaultRule(fault, value, method, uriPattern, probability, interval, newMaxCount);
    }
}
