package io.tierlog.runtime.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.tierlog.common.Histogram;
import io.tierlog.common.Metrics;
import java.nio.charset.StandardCharsets;
import java.util.Locale;

/** Writes metrics in Prometheus's text format 0.0.4. Names, labels and help texts are constants of the product. */
final class PrometheusFormat {
    private static final String PREFIX = "tierlog_";

    private final StringBuilder text = new StringBuilder();
    private String currentFamily = "";

    private PrometheusFormat() {}

    static HttpContent formatMetrics(Metrics metrics) {
        PrometheusFormat format = new PrometheusFormat();
        for (Metrics.Metric metric : metrics.getMetrics()) {
            int labelIndex = metric.name().indexOf('{');
            format.startFamily(
                    labelIndex < 0 ? metric.name() : metric.name().substring(0, labelIndex),
                    metric.help(),
                    metric.type().name().toLowerCase(Locale.ROOT));
            format.writeSample(metric.name(), metric.source().getAsDouble());
        }
        for (Metrics.Family family : metrics.getFamilies()) {
            format.startFamily(
                    family.name(), family.help(), family.type().name().toLowerCase(Locale.ROOT));
            family.source()
                    .get()
                    .forEach((labels, value) -> format.writeSample(family.name() + "{" + labels + "}", value));
        }
        metrics.getHistograms().forEach(format::writeHistogram);
        return new HttpContent(
                HttpResponseStatus.OK,
                "text/plain; version=0.0.4; charset=utf-8",
                format.text.toString().getBytes(StandardCharsets.UTF_8));
    }

    private void writeHistogram(Metrics.HistogramMetric metric) {
        startFamily(metric.name(), metric.help(), "histogram");
        long[] bucketCounts = metric.histogram().getBucketCounts();
        String labels = metric.formatLabels();
        String bucketPrefix = metric.name() + "_bucket{" + (labels.isEmpty() ? "" : metric.labels() + ",") + "le=\"";
        long cumulativeCount = 0;
        for (int index = 0; index < bucketCounts.length; index++) {
            cumulativeCount += bucketCounts[index];
            double upperBound = index < Histogram.UPPER_BOUNDS.size()
                    ? Histogram.UPPER_BOUNDS.get(index).toNanos() / 1e9
                    : Double.POSITIVE_INFINITY;
            writeSample(bucketPrefix + formatValue(upperBound) + "\"}", (double) cumulativeCount);
        }
        writeSample(metric.name() + "_sum" + labels, metric.histogram().getSumNanos() / 1e9);
        writeSample(metric.name() + "_count" + labels, (double) cumulativeCount);
    }

    private void startFamily(String family, String help, String type) {
        if (!family.equals(currentFamily)) {
            currentFamily = family;
            text.append("# HELP %s%s %s\n# TYPE %s%s %s\n".formatted(PREFIX, family, help, PREFIX, family, type));
        }
    }

    private void writeSample(String name, double value) {
        text.append(PREFIX).append(name).append(' ').append(formatValue(value)).append('\n');
    }

    private static String formatValue(double value) {
        if (Double.isInfinite(value)) {
            return value > 0 ? "+Inf" : "-Inf";
        }
        return value == (double) (long) value ? Long.toString((long) value) : Double.toString(value);
    }
}
