package io.tierlog.common;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;

/** The named measurements of one node. Thread-safe. Registrations of the same name are summed when read. */
public final class Metrics {
    /** How a monitoring system interprets a metric. */
    public enum Type {
        COUNTER,
        GAUGE
    }

    /** One measurement; {@code name} is in Prometheus form with any labels, but without the {@code tierlog_} prefix. */
    public record Metric(String name, String help, Type type, DoubleSupplier source) {}

    /** One named distribution of durations, in seconds; {@code labels} is in Prometheus form, or empty. */
    public record HistogramMetric(String name, String labels, String help, Histogram histogram) {
        /** Returns the labels in braces, or nothing if there are none. */
        public String formatLabels() {
            return labels.isEmpty() ? "" : "{" + labels + "}";
        }
    }

    /** A metric whose series change; {@code source} returns the value for each list of {@link #formatLabel labels}. */
    public record Family(String name, String help, Type type, Supplier<Map<String, Double>> source) {}

    private final Map<String, Family> families = new ConcurrentSkipListMap<>();
    private final Map<String, Metric> metrics = new ConcurrentSkipListMap<>();
    private final Map<String, HistogramMetric> histograms = new ConcurrentSkipListMap<>();

    /** Returns a new counter that contributes to the metric {@code name}. */
    public LongAdder createCounter(String name, String help) {
        LongAdder counter = new LongAdder();
        registerCounter(name, help, counter::doubleValue);
        return counter;
    }

    /** Registers a value that never decreases. {@code source} is called from any thread. */
    public void registerCounter(String name, String help, DoubleSupplier source) {
        registerMetric(new Metric(name, help, Type.COUNTER, source));
    }

    /** Returns the histogram {@code name}, which all callers share. */
    public Histogram createHistogram(String name, String help) {
        return createHistogram(name, "", help);
    }

    /** Returns the series of the histogram {@code name} with {@link #formatLabel labels}, which all callers share. */
    public Histogram createHistogram(String name, String labels, String help) {
        return histograms
                .computeIfAbsent(name + "{" + labels, _ -> new HistogramMetric(name, labels, help, new Histogram()))
                .histogram();
    }

    public List<HistogramMetric> getHistograms() {
        return List.copyOf(histograms.values());
    }

    /** Registers a gauge. {@code source} is called from any thread. */
    public void registerGauge(String name, String help, DoubleSupplier source) {
        registerMetric(new Metric(name, help, Type.GAUGE, source));
    }

    /** Registers a family. {@code source} is called from any thread, and must bound the number of its series. */
    public void registerFamily(String name, String help, Type type, Supplier<Map<String, Double>> source) {
        families.put(name, new Family(name, help, type, source));
    }

    public List<Family> getFamilies() {
        return List.copyOf(families.values());
    }

    /** Returns a label in Prometheus form, in which any {@code value} stays text. */
    public static String formatLabel(String name, String value) {
        return name + "=\"" + value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n") + "\"";
    }

    /** Returns all counters and gauges in name order. */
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
