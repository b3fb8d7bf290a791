package io.tierlog.localstore.proxy;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A rule with its counters and its bandwidth schedule. Thread-safe. */
final class ActiveRule {
    private static final long CORRELATION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    /** The 99th percentile of the standard normal distribution. */
    private static final double NORMAL_P99 = 2.3263;

    private final FaultRule rule;
    private final @Nullable Pattern uriPattern;
    private final RandomGenerator random;
    private final CountDownLatch removal = new CountDownLatch(1);
    private final BandwidthLimit sharedBandwidthLimit;
    private long matchCount;
    private long selectedCount;
    private long correlationIntervalIndex = Long.MIN_VALUE;
    private double commonDeviation;

    ActiveRule(FaultRule rule, RandomGenerator random) {
        this.rule = rule;
        this.random = random;
        sharedBandwidthLimit = new BandwidthLimit(rule.value(), removal);
        uriPattern = rule.uriPattern() == null ? null : Pattern.compile(rule.uriPattern());
    }

    Fault getFault() {
        return rule.fault();
    }

    synchronized boolean selectRequest(String method, String uri) {
        if ((rule.method() != null && !rule.method().equalsIgnoreCase(method))
                || (uriPattern != null && !uriPattern.matcher(uri).find())) {
            return false;
        }
        matchCount++;
        if (matchCount % rule.interval() != 0
                || selectedCount >= rule.maxCount()
                || random.nextDouble() >= rule.probability()) {
            return false;
        }
        selectedCount++;
        return true;
    }

    /** Ends the waits that this rule imposes on requests in flight. */
    void removeRule() {
        removal.countDown();
    }

    void waitForLatency() throws InterruptedException {
        removal.await(drawLatencyNanos(System.nanoTime()), TimeUnit.NANOSECONDS);
    }

    synchronized long drawLatencyNanos(long nowNanos) {
        long medianNanos = TimeUnit.MILLISECONDS.toNanos(rule.value());
        if (rule.p99Ms() == 0) {
            return medianNanos;
        }
        long intervalIndex = Math.floorDiv(nowNanos, CORRELATION_INTERVAL_NANOS);
        if (intervalIndex != correlationIntervalIndex) {
            correlationIntervalIndex = intervalIndex;
            commonDeviation = random.nextGaussian();
        }
        double deviation = Math.sqrt(rule.correlation()) * commonDeviation
                + Math.sqrt(1 - rule.correlation()) * random.nextGaussian();
        return (long) ((double) medianNanos
                * Math.pow((double) rule.p99Ms() / (double) rule.value(), deviation / NORMAL_P99));
    }

    /** Returns the limit for the bodies of one request. */
    BandwidthLimit getBandwidthLimit() {
        return rule.fault() == Fault.BANDWIDTH_LIMIT ? sharedBandwidthLimit : new BandwidthLimit(rule.value(), removal);
    }
}
