package io.tierlog.benchmark.run;

import io.tierlog.benchmark.measure.Latency;
import io.tierlog.benchmark.measure.LoadResult;
import io.tierlog.benchmark.replay.ReplayResult;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The measurements at one rate.
 *
 * @param store the name of the store's delay, or {@code -} if the benchmark does not control it
 * @param offeredRate records/s of all generators; infinite for a closed loop
 * @param windows the latency of each measured window
 * @param clusterMetrics what the {@link StepObserver} measured
 */
public record StepResult(
        String store,
        double offeredRate,
        double latencyLimitMs,
        int requiredWindowCount,
        List<Latency> windows,
        LoadResult load,
        ReplayResult replay,
        Map<String, Double> clusterMetrics) {

    private static final String STAGE_PREFIX = "stage ";
    private static final String MEDIAN_SUFFIX = " p50";

    public enum Outcome {
        PASS,
        /** Too few windows met the latency limit. A closed loop has no such limit. */
        SLOW,
        /** The upload backlog grew. */
        UPLOAD_LAG,
        /** Verification failed. */
        VOID
    }

    public Outcome getOutcome() {
        if (!listViolations().isEmpty()) {
            return Outcome.VOID;
        }
        long passingCount = windows.stream()
                .filter(window -> window.count() > 0 && window.p99Ms() <= latencyLimitMs)
                .count();
        if (Double.isFinite(offeredRate) && passingCount < requiredWindowCount) {
            return Outcome.SLOW;
        }
        return load.uploadLag().growing() ? Outcome.UPLOAD_LAG : Outcome.PASS;
    }

    public List<String> listViolations() {
        return Stream.concat(load.violations().stream(), replay.violations().stream())
                .toList();
    }

    /** Returns the key in {@link #clusterMetrics} of a percentile, in milliseconds, of one of the brokers' histograms. */
    public static String getStageMetricName(String stage, int percentile) {
        return STAGE_PREFIX + stage + " p" + percentile;
    }

    public static boolean isStageMetric(String name) {
        return name.startsWith(STAGE_PREFIX);
    }

    public List<String> listStages() {
        return clusterMetrics.keySet().stream()
                .filter(name -> isStageMetric(name) && name.endsWith(MEDIAN_SUFFIX))
                .map(name -> name.substring(STAGE_PREFIX.length(), name.length() - MEDIAN_SUFFIX.length()))
                .toList();
    }

    /** Returns a value of {@link #clusterMetrics}, or NaN. */
    public double getMetric(String name) {
        return clusterMetrics.getOrDefault(name, Double.NaN);
    }

    StepResult addMetrics(Map<String, Double> metrics) {
        Map<String, Double> allMetrics = new LinkedHashMap<>(clusterMetrics);
        allMetrics.putAll(metrics);
        return new StepResult(
                store, offeredRate, latencyLimitMs, requiredWindowCount, windows, load, replay, allMetrics);
    }

    StepResult mergeWith(StepResult other) {
        if (offeredRate != other.offeredRate) {
            throw new IllegalArgumentException(
                    "Cannot merge offeredRate=%s with offeredRate=%s".formatted(offeredRate, other.offeredRate));
        }
        return new StepResult(
                store,
                offeredRate,
                latencyLimitMs,
                requiredWindowCount,
                Latency.mergeLists(windows, other.windows),
                load.mergeWith(other.load),
                replay.mergeWith(other.replay),
                clusterMetrics);
    }
}
