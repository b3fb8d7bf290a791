package io.tierlog.benchmark.monitoring;

import io.tierlog.benchmark.load.LoadConfig;
import io.tierlog.benchmark.load.LoadGenerator;
import io.tierlog.benchmark.measure.Timeline;
import java.io.IOException;
import java.io.PrintStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Measures live latency in alternating periods without and with a scraper and a viewer of the status page. */
public final class MonitoringBenchmark {
    /** The interval of the status page. The sample Prometheus configuration scrapes only every 15 s. */
    private static final int POLL_SECONDS = 2;

    /** Separates the periods, so that no request and no record of one is in flight during the next. */
    private static final int PAUSE_SECONDS = 2;

    private static final Duration HTTP_TIMEOUT = Duration.ofSeconds(20);

    private final LoadConfig config;
    private final List<URI> nodeUris;
    private final int groupCount;
    private final int periodSeconds;
    private final PrintStream output;

    /** The first of {@code nodeUris} serves the status page. */
    public MonitoringBenchmark(
            LoadConfig config, List<URI> nodeUris, int groupCount, int periodSeconds, PrintStream output) {
        this.config = config;
        this.nodeUris = nodeUris;
        this.groupCount = groupCount;
        this.periodSeconds = periodSeconds;
        this.output = output;
    }

    public void runBenchmark(int repeatCount) throws IOException, InterruptedException, ExecutionException {
        try (LoadGenerator load = LoadGenerator.start(config);
                HttpClient http = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .build()) {
            Timeline timeline = load.getTimeline();
            measurePeriod("warm-up", timeline, null);
            measurePeriod("no groups", timeline, null);
            createGroups();
            // No warm-up is observed, so the first period includes the class loading of the first scrape.
            measurePeriod("warm-up with groups", timeline, null);
            for (int repeat = 0; repeat < repeatCount; repeat++) {
                measurePeriod("unobserved", timeline, null);
                measurePeriod("observed", timeline, http);
            }
            load.stop().requireVerified();
        }
    }

    /** Each group commits offset 0 of every partition, so all of them lag. */
    private void createGroups() throws InterruptedException, ExecutionException {
        Map<TopicPartition, OffsetAndMetadata> offsets = IntStream.range(0, config.getPartitionCount())
                .boxed()
                .collect(Collectors.toMap(
                        index -> new TopicPartition(config.getTopic(), index), _ -> new OffsetAndMetadata(0)));
        try (Admin admin = Admin.create(config.getClientProperties())) {
            for (int index = 0; index < groupCount; index++) {
                admin.alterConsumerGroupOffsets(config.getTopic() + "-" + index, offsets)
                        .all()
                        .get();
            }
        }
    }

    private void measurePeriod(String name, Timeline timeline, @Nullable HttpClient http)
            throws IOException, InterruptedException {
        int startSecond = timeline.getCurrentSecond() + 1;
        int endSecond = startSecond + periodSeconds;
        for (int second = startSecond; http != null && second < endSecond; second += POLL_SECONDS) {
            timeline.waitUntilSecond(second);
            observeCluster(http);
        }
        timeline.waitUntilSecond(endSecond + PAUSE_SECONDS);
        output.printf("%-20s %s%n", name, timeline.getLatency(startSecond, endSecond));
    }

    private void observeCluster(HttpClient http) throws IOException, InterruptedException {
        fetchText(http, nodeUris.getFirst().resolve("/status.json"));
        String seriesPrefix = "tierlog_group_lag_records{group=\"%s-".formatted(config.getTopic());
        long seriesCount = 0;
        for (URI nodeUri : nodeUris) {
            seriesCount += fetchText(http, nodeUri.resolve("/metrics"))
                    .lines()
                    .filter(line -> line.startsWith(seriesPrefix))
                    .count();
        }
        if (seriesCount != groupCount) {
            throw new IllegalStateException(
                    "The nodes export the lag of %d groups, expected %d".formatted(seriesCount, groupCount));
        }
    }

    private static String fetchText(HttpClient http, URI uri) throws IOException, InterruptedException {
        HttpResponse<String> response = http.send(
                HttpRequest.newBuilder(uri).timeout(HTTP_TIMEOUT).build(), HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() != 200) {
            throw new IOException("uri=%s returned statusCode=%d".formatted(uri, response.statusCode()));
        }
        return response.body();
    }
}
