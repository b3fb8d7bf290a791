package io.tierlog.broker.control;

import io.tierlog.common.Endpoint;
import io.tierlog.common.Metrics;
import io.tierlog.common.io.Clock;
import io.tierlog.metadata.wire.ControllerMessage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Exports how far wall clocks differ from the cluster's median, and how far the cluster time is behind that median. No
 * decision depends on these values. Owned by the metadata client's loop; any thread may read the gauges.
 */
public final class ClockMonitor {
    public static final String SKEW_METRIC = "clock_skew_seconds";
    public static final String LAG_METRIC = "cluster_time_lag_seconds";

    private final Clock clock;

    /** The wall clock of each connected controller minus this broker's. */
    private final Map<Endpoint, Long> controllerOffsetsMs = new ConcurrentHashMap<>();

    private volatile long skewMs;
    private volatile long lagMs;

    ClockMonitor(Clock clock, Metrics metrics, List<Endpoint> controllers) {
        this.clock = clock;
        metrics.registerGauge(
                SKEW_METRIC, "How far this broker's clock is ahead of the median of the cluster", () -> skewMs / 1e3);
        metrics.registerGauge(
                LAG_METRIC,
                "How far the cluster time is behind the median clock; it grows by the length of each stop",
                () -> lagMs / 1e3);
        for (Endpoint address : controllers) {
            metrics.registerGauge(
                    formatControllerMetric(address),
                    "How far a controller's clock is ahead of the median; 0 while it is unreachable",
                    () -> {
                        Long offsetMs = controllerOffsetsMs.get(address);
                        return offsetMs == null ? 0 : (offsetMs + skewMs) / 1e3;
                    });
        }
    }

    public static String formatControllerMetric(Endpoint address) {
        return "controller_clock_skew_seconds{controller=\"" + address + "\"}";
    }

    void recordReading(Endpoint address, ControllerMessage.ClockReading reading) {
        long nowMs = clock.getWallClockMillis();
        controllerOffsetsMs.put(address, reading.wallClockMs() - nowMs);
        ControllerMessage.ClusterClocks cluster = reading.cluster();
        if (cluster != null) {
            skewMs = nowMs - cluster.medianWallClockMs();
            lagMs = cluster.medianWallClockMs() - cluster.clusterTimeMs();
        }
    }

    void removeReading(Endpoint address) {
        controllerOffsetsMs.remove(address);
    }
}
