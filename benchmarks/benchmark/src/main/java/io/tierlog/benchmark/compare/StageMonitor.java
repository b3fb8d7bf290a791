package io.tierlog.benchmark.compare;

import io.tierlog.benchmark.run.StepResult;
import io.tierlog.common.Histogram;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the brokers' histograms before and after a step, and computes the percentiles of all brokers together. */
final class StageMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(StageMonitor.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final int BUCKET_COUNT = Histogram.UPPER_BOUNDS.size() + 1;
    private static final Pattern BUCKET_LINE = Pattern.compile(
            "^tierlog_(\\w+)_seconds_bucket\\{(?:\\w+=\"(\\w+)\",)?le=\"[^\"]+\"} (\\d+)$", Pattern.MULTILINE);

    private final List<URI> endpoints;
    private final BenchmarkStore store;
    private final Map<URI, Map<String, long[]>> initialCounts = new HashMap<>();
    private Map<String, long[]> initialStoreCounts = Map.of();

    /** {@code endpoints} are the brokers' {@code /metrics} URLs. */
    StageMonitor(List<URI> endpoints, BenchmarkStore store) {
        this.store = store;
        this.endpoints = endpoints;
    }

    void beginMeasurement() {
        initialStoreCounts = fetchStoreCounts();
        endpoints.forEach(endpoint -> initialCounts.put(endpoint, fetchBucketCounts(endpoint)));
    }

    Map<String, Double> endMeasurement() {
        Map<String, long[]> totalCounts = new LinkedHashMap<>();
        for (URI endpoint : endpoints) {
            addGrowth(totalCounts, initialCounts.getOrDefault(endpoint, Map.of()), fetchBucketCounts(endpoint));
        }
        addGrowth(totalCounts, initialStoreCounts, fetchStoreCounts());
        return computePercentiles(totalCounts);
    }

    private Map<String, long[]> fetchStoreCounts() {
        return Map.of("minio_put", store.getPutDurationCounts());
    }

    /** Adds {@code after - before} to {@code totalCounts}, or {@code after} if a restart has reset the counts. */
    static void addGrowth(Map<String, long[]> totalCounts, Map<String, long[]> before, Map<String, long[]> after) {
        after.forEach((name, counts) -> {
            long[] initial = before.getOrDefault(name, new long[BUCKET_COUNT]);
            long[] growth = new long[BUCKET_COUNT];
            Arrays.setAll(growth, index -> counts[index] - initial[index]);
            long[] added = Arrays.stream(growth).anyMatch(count -> count < 0) ? counts : growth;
            long[] total = totalCounts.computeIfAbsent(name, _ -> new long[BUCKET_COUNT]);
            Arrays.setAll(total, index -> total[index] + added[index]);
        });
    }

    static Map<String, Double> computePercentiles(Map<String, long[]> bucketCounts) {
        Map<String, Double> metrics = new LinkedHashMap<>();
        bucketCounts.forEach((name, counts) -> {
            if (Arrays.stream(counts).sum() > 0) {
                metrics.put(StepResult.getStageMetricName(name, 50), Histogram.estimateQuantileMs(counts, 0.5));
                metrics.put(StepResult.getStageMetricName(name, 99), Histogram.estimateQuantileMs(counts, 0.99));
            }
        });
        return metrics;
    }

    /**
     * Returns the count of each bucket alone, by the histogram's label or else its name. It omits the histograms of
     * builds that have other buckets.
     */
    static Map<String, long[]> parseBucketCounts(String prometheusText) {
        Map<String, List<Long>> cumulativeCounts = new LinkedHashMap<>();
        Matcher line = BUCKET_LINE.matcher(prometheusText);
        while (line.find()) {
            cumulativeCounts
                    .computeIfAbsent(Objects.requireNonNullElse(line.group(2), line.group(1)), _ -> new ArrayList<>())
                    .add(Long.parseLong(line.group(3)));
        }
        Map<String, long[]> bucketCounts = new LinkedHashMap<>();
        cumulativeCounts.forEach((name, cumulative) -> {
            if (cumulative.size() == BUCKET_COUNT) {
                long[] counts = new long[BUCKET_COUNT];
                Arrays.setAll(counts, index -> cumulative.get(index) - (index == 0 ? 0 : cumulative.get(index - 1)));
                bucketCounts.put(name, counts);
            }
        });
        return bucketCounts;
    }

    private static Map<String, long[]> fetchBucketCounts(URI endpoint) {
        try (HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            HttpRequest request =
                    HttpRequest.newBuilder(endpoint).timeout(TIMEOUT).build();
            return parseBucketCounts(
                    client.send(request, HttpResponse.BodyHandlers.ofString()).body());
        } catch (IOException e) {
            LOG.info("The stage table omits endpoint={}: {}", endpoint, e.toString());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return Map.of();
    }
}
