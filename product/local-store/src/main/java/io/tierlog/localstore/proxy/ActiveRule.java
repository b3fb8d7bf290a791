package io.tierlog.localstore.proxy;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A rule with its counters and its bandwidth schedule. Thread-safe. */
final class ActiveRule {
    /** Unused bandwidth of this recent period stays available, which compensates for late wake-ups. */
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final FaultRule rule;
    private final @Nullable Pattern uriPattern;
    private final RandomGenerator random;
    private final CountDownLatch removal = new CountDownLatch(1);
    private long matchCount;
    private long selectedCount;
    private long nextTransferNanos = System.nanoTime();

    ActiveRule(FaultRule rule, RandomGenerator random) {
        this.rule = rule;
        this.random = random;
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
        removal.await(rule.value(), TimeUnit.MILLISECONDS);
    }

    void waitForBandwidth(int byteCount) throws InterruptedException {
        removal.await(reserveBandwidth(byteCount), TimeUnit.NANOSECONDS);
    }

    /** Returns the nanoseconds until the transfer of {@code byteCount} bytes is due. */
    private synchronized long reserveBandwidth(int byteCount) {
        long nowNanos = System.nanoTime();
        nextTransferNanos = Math.max(nextTransferNanos, nowNanos - BURST_NANOS)
                + TimeUnit.SECONDS.toNanos(byteCount) / rule.value();
        return nextTransferNanos - nowNanos;
    }
}
