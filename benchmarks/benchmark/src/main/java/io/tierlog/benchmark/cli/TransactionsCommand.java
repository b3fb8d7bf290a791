package io.tierlog.benchmark.cli;

import io.tierlog.benchmark.compare.Comparison;
import io.tierlog.benchmark.compare.ComparisonConfig;
import io.tierlog.benchmark.load.LoadConfig;
import io.tierlog.benchmark.load.Workload;
import io.tierlog.benchmark.replay.ReplayConfig;
import io.tierlog.benchmark.run.MethodConfig;
import io.tierlog.benchmark.transaction.TransactionBenchmark;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "transactions",
        sortOptions = false,
        description =
                "Measure transactions per second and commit latency, on an existing cluster or on several systems in turn.")
final class TransactionsCommand implements Callable<Integer> {
    @Option(
            names = "--bootstrap-server",
            description = "Comma-separated HOST:PORT list. Without it, --systems are started.")
    private String bootstrapServers = "";

    @Option(
            names = "--producers",
            split = ",",
            description = "One measurement for each number of producers. Default: ${DEFAULT-VALUE}.")
    private List<Integer> producerCounts = List.of(256, 32);

    @Option(
            names = "--seconds",
            description = "The duration of each measurement, and of its warm-up. Default: ${DEFAULT-VALUE}.")
    private int seconds = 20;

    @Option(names = "--rate", description = "The most transactions per second of all producers. Default: no limit.")
    private int maxRate = Integer.MAX_VALUE;

    @Mixin
    private ComparisonConfig config = new ComparisonConfig();

    @Override
    public Integer call() throws IOException, InterruptedException {
        LoadConfig.requireRange("seconds", seconds, 1, 600);
        LoadConfig.requireRange("rate", maxRate, 1, Integer.MAX_VALUE);
        producerCounts.forEach(count -> LoadConfig.requireRange("producers", count, 1, 2000));
        if (bootstrapServers.isEmpty()) {
            Path repository =
                    Path.of(System.getProperty("tierlog.repository", ".")).toAbsolutePath();
            new Comparison(
                            repository,
                            config,
                            new LoadConfig("", Workload.GATEWAY),
                            new ReplayConfig(),
                            new MethodConfig())
                    .runOnEachSystem(this::measureSystem);
        } else {
            measureSystem("cluster", bootstrapServers);
        }
        return 0;
    }

    private void measureSystem(String name, String servers) throws IOException, InterruptedException {
        for (int producerCount : producerCounts) {
            try {
                TransactionBenchmark.Result result = new TransactionBenchmark(servers)
                        .measureTransactions(producerCount, maxRate, Duration.ofSeconds(seconds));
                System.out.printf(
                        Locale.ROOT,
                        "%-8s %4d producers: %6.0f transactions/s, commit p50 %.1f ms, commit p99 %.1f ms, transaction p99 %.1f ms%n",
                        name,
                        producerCount,
                        result.transactionsPerSecond(),
                        result.commitP50Ms(),
                        result.commitP99Ms(),
                        result.transactionP99Ms());
            } catch (ExecutionException e) {
                throw new IOException("A producer of system=%s failed".formatted(name), e);
            }
        }
    }
}
