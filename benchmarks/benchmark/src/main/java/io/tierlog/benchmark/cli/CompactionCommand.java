package io.tierlog.benchmark.cli;

import io.tierlog.benchmark.compaction.CompactionBenchmark;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "compaction", description = "Compacts one large partition of a running cluster beside live traffic.")
final class CompactionCommand implements Callable<Integer> {
    @Option(names = "--bootstrap-server", description = "The brokers (default: ${DEFAULT-VALUE}).")
    private String bootstrapServers = "127.0.0.1:9092";

    @Option(
            names = "--keys",
            description = "The distinct keys; every fourth is written twice (default: ${DEFAULT-VALUE}).")
    private int keyCount = 100_000_000;

    @Option(names = "--rate", description = "The live records per second (default: ${DEFAULT-VALUE}).")
    private int liveRate = 20_000;

    @Override
    public Integer call() throws Exception {
        new CompactionBenchmark(bootstrapServers, keyCount, liveRate, System.out).runBenchmark();
        return 0;
    }
}
