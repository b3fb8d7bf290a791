package io.tierlog.benchmark.compare;

import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.localstore.proxy.LatencyModel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The delay and bandwidth of the store in each step of a comparison. */
final class StoreConfig {
    @Option(
            names = "--store",
            split = ",",
            defaultValue = "fixed",
            paramLabel = "MODEL",
            description =
                    "The store's delay: ${COMPLETION-CANDIDATES}. A list has one for each of --rates. Default: ${DEFAULT-VALUE}.")
    private List<LatencyModel> models = new ArrayList<>(List.of(LatencyModel.FIXED));

    @Option(names = "--store-latency-ms", description = "A constant delay, which replaces --store.")
    private @Nullable Integer latencyMs;

    @Option(
            names = "--store-correlation",
            description = "Share of the delay's variance, 0 to 1, that is common to the requests of each 250 ms.")
    private double correlation;

    @Option(names = "--store-connection-bytes-per-second", description = "Default: no limit.")
    private long connectionBytesPerSecond;

    /** Throws {@link IllegalArgumentException} if a parameter is out of range. */
    void validateParameters(int listedRateCount) {
        if (models.size() > 1 && models.size() != listedRateCount) {
            throw new IllegalArgumentException("--store=%s must name one store, or one for each of the %d --rates"
                    .formatted(models, listedRateCount));
        }
        createRules(0);
    }

    String getName(int stepIndex) {
        return latencyMs == null ? getModel(stepIndex).toString() : latencyMs + "ms";
    }

    List<FaultRule> createRules(int stepIndex) {
        FaultRule latency = (latencyMs == null
                        ? getModel(stepIndex).createRule()
                        : FaultRule.addLatency(Duration.ofMillis(latencyMs)))
                .withCorrelation(correlation);
        return connectionBytesPerSecond == 0
                ? List.of(latency)
                : List.of(latency, FaultRule.limitConnections(connectionBytesPerSecond));
    }

    private LatencyModel getModel(int stepIndex) {
        return models.get(Math.min(stepIndex, models.size() - 1));
    }
}
