package io.tierlog.benchmark.cli;

import io.tierlog.benchmark.run.StepObserver;
import io.tierlog.benchmark.run.WorkloadRunner;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "run", sortOptions = false, description = "Run a workload against an existing Kafka-protocol cluster.")
final class RunCommand implements Callable<Integer> {
    @Option(names = "--bootstrap-server", required = true, description = "Comma-separated HOST:PORT list.")
    private String bootstrapServers = "";

    @Option(names = "--name", description = "The system's name in the results. Default: ${DEFAULT-VALUE}.")
    private String systemName = "cluster";

    @Option(
            names = "--start-at",
            paramLabel = "EPOCH_SECONDS",
            description = "Connect at once, and start sending at this time. It aligns several generators.")
    private long startEpochSeconds;

    @Mixin
    private WorkloadOptions options = new WorkloadOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        options.validateParameters();
        if (options.load.getGeneratorCount() > 1 && options.method.isSearch()) {
            throw new IllegalArgumentException("Several generators cannot search together; use --rates");
        }
        options.load.setBootstrapServers(bootstrapServers);
        WorkloadRunner runner = new WorkloadRunner(options.load, options.replay, options.method, StepObserver.NONE);
        return options.output.reportResults(List.of(runner.runWorkload(
                systemName,
                Instant.ofEpochSecond(startEpochSeconds),
                progress -> options.output.saveResults(List.of(progress)))));
    }
}
