package io.tierlog.benchmark.cli;

import io.tierlog.benchmark.load.LoadConfig;
import io.tierlog.benchmark.load.Workload;
import io.tierlog.benchmark.monitoring.MonitoringBenchmark;
import java.net.URI;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "monitoring",
        sortOptions = false,
        showDefaultValues = true,
        description = "Measure live latency of a running cluster without and with scrapes and the status page.")
final class MonitoringCommand implements Callable<Integer> {
    @Option(names = "--bootstrap-server", required = true, description = "Comma-separated HOST:PORT list.")
    private String bootstrapServers = "";

    @Option(
            names = "--nodes",
            required = true,
            split = ",",
            paramLabel = "URL",
            description = "The HTTP ports to scrape, with those of all brokers. The first serves the page.")
    private List<URI> nodeUris = List.of();

    @Option(names = "--partitions", description = "The partitions of the live topic.")
    private int partitionCount = 3000;

    @Option(names = "--groups", description = "The groups, each with an offset in every partition.")
    private int groupCount = 500;

    @Option(names = "--rate", description = "The live records per second.")
    private int rate = 10_000;

    @Option(names = "--period-seconds", description = "The duration of each measurement; at least 30.")
    private int periodSeconds = 60;

    @Option(names = "--repeats", description = "The pairs of measurements.")
    private int repeatCount = 3;

    @Override
    public Integer call() throws Exception {
        LoadConfig.requireRange("--period-seconds", periodSeconds, 30, 3600);
        LoadConfig config = new LoadConfig(bootstrapServers, Workload.GATEWAY)
                .setPartitionCount(partitionCount)
                .setRate(rate);
        new MonitoringBenchmark(config, nodeUris, groupCount, periodSeconds, System.out).runBenchmark(repeatCount);
        return 0;
    }
}
