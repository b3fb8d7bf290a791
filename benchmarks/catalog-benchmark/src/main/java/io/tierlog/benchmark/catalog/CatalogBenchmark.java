package io.tierlog.benchmark.catalog;

import io.tierlog.benchmark.cli.BenchmarkMain;
import io.tierlog.benchmark.load.LoadConfig;
import io.tierlog.benchmark.load.LoadGenerator;
import io.tierlog.benchmark.load.Workload;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.cli.cluster.NodeName.Kind;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.server.operator.OperatorRequest;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.ToDoubleFunction;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The entry point of {@code scripts/benchmark catalog}. It fails if a record is wrong or is removed too early. */
@Command(
        name = "benchmark catalog",
        sortOptions = false,
        showDefaultValues = true,
        description =
                "Measure a local cluster with a synthetic catalog: heap, retention, look-ups, failover and restarts.")
public final class CatalogBenchmark implements Callable<Integer> {
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

    /** The pause after each probe request. */
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(2);

    @CommandLine.Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean helpRequested;

    @Mixin
    CatalogOptions options = new CatalogOptions();

    @Spec
    CommandSpec spec = CommandSpec.create();

    private interface Action {
        void runAction() throws IOException, InterruptedException;
    }

    public static void main(String[] arguments) {
        System.setProperty("logback.configurationFile", "benchmark-logback.xml");
        System.exit(BenchmarkMain.createCommandLine(new CatalogBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        options.validateParameters();
        try (CatalogCluster cluster = new CatalogCluster(options.parentDirectory, options.brokerCount)) {
            SyntheticCatalog catalog = new SyntheticCatalog(options, cluster.getBucketDirectory());
            MetadataImage image = catalog.writeCatalog();
            printFigure("synthetic entries", (long) options.getEntriesPerPartition() * options.partitionCount);
            printFigure("manifest pages, MB", catalog.getPageBytes() / 1e6);
            printFigure("metadata snapshot, MB", MetadataCodec.encodeSnapshot(image).length / 1e6);
            cluster.startFromImage(image);
            try (LoadGenerator load =
                    LoadGenerator.start(new LoadConfig(cluster.getBootstrapServers(), Workload.GATEWAY)
                            .setTopic(SyntheticCatalog.TOPIC)
                            .setPartitionCount(options.partitionCount)
                            .setProducerCount(1)
                            .setSkew(0)
                            .setRate(Math.max(50, options.partitionCount / 10.0))
                            .setDrainTimeout(CatalogCluster.TIMEOUT))) {
                RetentionMonitor retention = new RetentionMonitor(cluster, catalog, options.partitionCount);
                measureRetention(cluster, retention);
                measureLookups(new LookupClient(cluster, catalog));
                measureHeaps(cluster);
                measureRestarts(cluster);
                retention.takeSample();
                load.stop().requireVerified();
                printFigure("verified live records", load.getDeliveredCount());
            }
        }
        return 0;
    }

    private void measureRetention(CatalogCluster cluster, RetentionMonitor retention)
            throws IOException, InterruptedException, ExecutionException {
        CatalogCluster.waitUntil("retention has caught up with the start of the brokers", () -> {
            Thread.sleep(SAMPLE_INTERVAL);
            RetentionMonitor.Sample sample = retention.takeSample();
            return sample.deletedCount() > 0 && sample.hidingLagMs() < 5000;
        });
        double initialUploadCount = cluster.sumMetric(Kind.BROKER, "tiering_uploaded_segments_total");
        List<RetentionMonitor.Sample> samples = new ArrayList<>(List.of(retention.takeSample()));
        FutureTask<Histogram> probe = new FutureTask<>(() -> probeController(cluster));
        Thread.ofPlatform().daemon().start(probe);
        do {
            Thread.sleep(SAMPLE_INTERVAL);
            samples.add(retention.takeSample());
        } while (!probe.isDone());
        double seconds = (samples.getLast().clusterTimeMs() - samples.getFirst().clusterTimeMs()) / 1e3;
        printFigure(
                "segments uploaded per s",
                (cluster.sumMetric(Kind.BROKER, "tiering_uploaded_segments_total") - initialUploadCount) / seconds);
        printFigure(
                "segments expired per s",
                (samples.getLast().hiddenCount() - samples.getFirst().hiddenCount()) / seconds);
        printFigure(
                "objects deleted per s",
                (samples.getLast().deletedCount() - samples.getFirst().deletedCount()) / seconds);
        printMaximum("expiry until hidden, s", samples, sample -> sample.hidingLagMs() / 1e3);
        printMaximum(
                "expiry until deleted, s, first half",
                samples.subList(0, samples.size() / 2),
                sample -> sample.deletionLagMs() / 1e3);
        printMaximum(
                "expiry until deleted, s, second half",
                samples.subList(samples.size() / 2, samples.size()),
                sample -> sample.deletionLagMs() / 1e3);
        Histogram latencies = probe.get();
        printFigure("controller requests", latencies.getTotalCount());
        printFigure("controller request, ms, p50", latencies.getValueAtPercentile(50) / 1e6);
        printFigure("controller request, ms, p99", latencies.getValueAtPercentile(99) / 1e6);
        printFigure("controller request, ms, maximum", latencies.getMaxValue() / 1e6);
    }

    private Histogram probeController(CatalogCluster cluster) throws IOException, InterruptedException {
        Histogram latencies = new Histogram(3);
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos
                < Duration.ofSeconds(options.durationSeconds).toNanos()) {
            latencies.recordValue(measureDuration(() -> waitForCommit(cluster)).toNanos());
            Thread.sleep(PROBE_INTERVAL);
        }
        return latencies;
    }

    private void measureLookups(LookupClient client) throws IOException {
        for (boolean byTimestamp : List.of(true, false)) {
            List<LookupClient.Result> results = new ArrayList<>();
            for (int index = 0; index < options.lookupCount; index++) {
                results.add(client.lookUpRecord(2 * index + (byTimestamp ? 0 : 1), byTimestamp));
            }
            String name = "look-up by " + (byTimestamp ? "timestamp" : "offset");
            printFigure(
                    name + ", GETs",
                    results.stream().map(LookupClient.Result::getCount).toList());
            printMaximum(name + ", MB", results, result -> result.downloadedBytes() / 1e6);
            printFigure(
                    name + ", ms",
                    results.stream().map(result -> result.duration().toMillis()).toList());
        }
    }

    private void measureHeaps(CatalogCluster cluster) throws IOException, InterruptedException {
        NodeName controller = cluster.findActiveController();
        printFigure("controller heap limit, MB", cluster.readMetric(controller, "jvm_heap_max_bytes") / 1e6);
        printFigure("controller live heap, MB", cluster.measureLiveHeapBytes(controller) / 1e6);
        printFigure("broker live heap, MB", cluster.measureLiveHeapBytes(NodeName.nameBroker(2)) / 1e6);
    }

    private void measureRestarts(CatalogCluster cluster) throws IOException, InterruptedException {
        List<NodeName> controllers = cluster.listNodes(Kind.CONTROLLER);
        List<NodeName> broker = List.of(NodeName.nameBroker(2));
        List<Long> failoverMs = new ArrayList<>();
        List<Long> restartMs = new ArrayList<>();
        List<Long> quorumRestartMs = new ArrayList<>();
        List<Long> brokerStartMs = new ArrayList<>();
        for (int repeat = 0; repeat < options.repeatCount; repeat++) {
            List<NodeName> activeController = List.of(cluster.findActiveController());
            failoverMs.add(measureDuration(() -> {
                        cluster.createStopper().killNodes(activeController);
                        waitForCommit(cluster);
                    })
                    .toMillis());
            restartMs.add(
                    measureDuration(() -> cluster.startNodes(activeController)).toMillis());

            cluster.createStopper().stopNodes(broker);
            brokerStartMs.add(measureDuration(() -> cluster.startNodes(broker)).toMillis());

            cluster.createStopper().killNodes(controllers);
            quorumRestartMs.add(measureDuration(() -> {
                        cluster.launchNodes(controllers);
                        waitForCommit(cluster);
                    })
                    .toMillis());
            cluster.startNodes(controllers);
        }
        printFigure("controller failover, ms", failoverMs);
        printFigure("restart of one controller, ms", restartMs);
        printFigure("restart of all controllers, ms", quorumRestartMs);
        printFigure("broker start, ms", brokerStartMs);
    }

    /** Sends a request that changes nothing through broker 1, and returns when the controller has committed it. */
    private static void waitForCommit(CatalogCluster cluster) throws IOException, InterruptedException {
        CatalogCluster.waitUntil("the controller answers", () -> {
            try {
                return cluster.getClient().sendRequest(new OperatorRequest.SetBrokerDrained(1, false));
            } catch (IOException | RequestException _) {
                return false;
            }
        });
    }

    private static Duration measureDuration(Action action) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        action.runAction();
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    private <T> void printMaximum(String name, List<T> values, ToDoubleFunction<T> getValue) {
        printFigure(
                name + ", maximum", values.stream().mapToDouble(getValue).max().orElseThrow());
    }

    private void printFigure(String name, Object value) {
        PrintWriter output = spec.commandLine().getOut();
        output.printf(
                "%-48s%s%n", name, value instanceof Double number ? String.format(Locale.ROOT, "%.1f", number) : value);
        output.flush();
    }
}
