package io.tierlog.localstore.proxy;

import java.time.Duration;
import java.util.Locale;

/** The delays of the stores that the benchmarks model. */
public enum LatencyModel {
    FIXED(30, 30),
    /** S3's standard storage class. */
    STANDARD(45, 200),
    /** S3's low-latency storage class. */
    EXPRESS(6, 20);

    private final int medianMs;
    private final int p99Ms;

    LatencyModel(int medianMs, int p99Ms) {
        this.medianMs = medianMs;
        this.p99Ms = p99Ms;
    }

    public FaultRule createRule() {
        return FaultRule.addLatency(Duration.ofMillis(medianMs)).withP99(Duration.ofMillis(p99Ms));
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
