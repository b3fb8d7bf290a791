package io.tierlog.benchmark.cli;

import io.tierlog.benchmark.compare.Comparison;
import io.tierlog.benchmark.compare.ComparisonConfig;
import io.tierlog.benchmark.run.RunResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "compare",
        sortOptions = false,
        description =
                "Start each system on pinned cores, run a workload on them alternately, and compare them. Linux only.")
final class CompareCommand implements Callable<Integer> {
    @Mixin
    private ComparisonConfig config = new ComparisonConfig();

    @Mixin
    private WorkloadOptions options = new WorkloadOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        options.validateParameters();
        Path repository = Path.of(System.getProperty("tierlog.repository", ".")).toAbsolutePath();
        List<RunResult> runs = new ArrayList<>();
        new Comparison(repository, config, options.load, options.replay, options.method).runSystems(run -> {
            runs.add(run);
            options.output.saveResults(runs);
        });
        return options.output.reportResults(runs);
    }
}
