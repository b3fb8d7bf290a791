package io.tierlog.benchmark.run;

import io.tierlog.benchmark.load.LoadConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which rates a run measures, and for how long. */
public final class MethodConfig {
    @Option(names = "--search", description = "Search for the highest rate, starting at --rate.")
    boolean search;

    @Option(
            names = "--rates",
            split = ",",
            description = "Measure each of these rates, in this order, before any search.")
    List<Double> rates = new ArrayList<>();

    @Option(names = "--rates-seconds", description = "Measure each of --rates this long. Default: as long as any step.")
    @Nullable
    Integer listedRateSeconds;

    @Option(names = "--precision", description = "Relative resolution of the search. Default: ${DEFAULT-VALUE}.")
    double precision = 0.1;

    @Option(
            names = "--time-limit-seconds",
            description = "A search starts no step after this time. Default: ${DEFAULT-VALUE}.")
    int timeLimitSeconds = 600;

    @Option(names = "--warm-up-seconds", description = "Before the first rate. Default: ${DEFAULT-VALUE}.")
    int warmUpSeconds = 60;

    @Option(names = "--settle-seconds", description = "Before each later rate. Default: ${DEFAULT-VALUE}.")
    int settleSeconds = 5;

    @Option(names = "--window-seconds", description = "Default: ${DEFAULT-VALUE}.")
    int windowSeconds = 30;

    @Option(names = "--windows", description = "A rate passes if most windows do. Default: ${DEFAULT-VALUE}.")
    int windowCount = 3;

    @Option(names = "--duration-seconds", description = "Measure this long at each rate, instead of --windows.")
    @Nullable
    Integer durationSeconds;

    @Option(names = "--latency-limit-ms", description = "Limit on the p99 of a window. Default: ${DEFAULT-VALUE}.")
    double latencyLimitMs = 50;

    public boolean isSearch() {
        return search;
    }

    /** Returns whether the run measures more than one rate. */
    public boolean hasSeveralSteps() {
        return search || rates.size() > 1;
    }

    public int getListedRateCount() {
        return rates.size();
    }

    public int getDurationSeconds() {
        return Objects.requireNonNullElse(durationSeconds, windowCount * windowSeconds);
    }

    int getStepSeconds(int stepIndex) {
        return stepIndex < rates.size() && listedRateSeconds != null ? listedRateSeconds : getDurationSeconds();
    }

    /** Returns how many passing windows make a step pass. */
    int getRequiredWindowCount(int stepSeconds) {
        return getWindowCount(stepSeconds) / 2 + 1;
    }

    int getWindowCount(int stepSeconds) {
        return Math.ceilDiv(stepSeconds, windowSeconds);
    }

    /** Throws {@link IllegalArgumentException} if a parameter is out of range. */
    public void validateParameters(LoadConfig load) {
        LoadConfig.requireRange("precision", precision, 0.01, 1);
        LoadConfig.requireRange("warm-up-seconds", warmUpSeconds, 0, 86_400);
        LoadConfig.requireRange("settle-seconds", settleSeconds, 0, 86_400);
        LoadConfig.requireRange("window-seconds", windowSeconds, 1, 86_400);
        LoadConfig.requireRange("duration-seconds", getDurationSeconds(), 1, 86_400);
        LoadConfig.requireRange("rates-seconds", getStepSeconds(0), 1, 86_400);
        rates.forEach(rate -> LoadConfig.requireRange("rates", rate, 0.001, Double.POSITIVE_INFINITY));
        if (search && Double.isInfinite(load.getRate())) {
            throw new IllegalArgumentException("--search needs a finite --rate");
        }
    }
}
