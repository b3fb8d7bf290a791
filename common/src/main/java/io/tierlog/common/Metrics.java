package io.tierlog.common;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;

/** The named measurements of one node. Thread-safe. Registrations of the same name are summed when read. */
public final class Metrics {
    /** How a monitoring system interprets a metric. */
    public enum Type {
        COUNTER,
        GAUGE
    }

    /** One named measurement; {@code name} is in Prometheus form, without the {@code tierlog_} prefix. */
    public record Metric(String name, String help, Type type, DoubleSupplier source) {}

    private final Map<String, Metric> metrics = new ConcurrentSkipListMap<>();

    /** Returns a new counter that contributes to the metric {@code name}. */
    public LongAdder createCounter(String name, String help) {
        LongAdder counter = new LongAdder();
        registerMetric(new Metric(name, help, Type.COUNTER, counter::doubleValue));
        return counter;
    }

    /** Registers a gauge. {@code source} is called from any thread. */
    public void registerGauge(String name, String help, DoubleSupplier source) {
        registerMetric(new Metric(name, help, Type.GAUGE, source));
    }

    /** Returns all metrics in name order. */
    public List<Metric> getMetrics() {
        return List.copyOf(metrics.values());
    }

    /** Returns the current value of the metric {@code name}, or 0 if none is registered. */
    public double getValue(String name) {
        Metric metric = metrics.get(name);
        return metric == null ? 0 : metric.source().getAsDouble();
    }

    private void registerMetric(Metric metric) {
        metrics.merge(
                metric.name(),
                metric,
                (first, second) -> new Metric(
                        first.name(),
                        first.help(),
                        first.type(),
                        () -> first.source().getAsDouble() + second.source().getAsDouble()));
    }
}
