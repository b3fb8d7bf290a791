package io.tierlog.benchmark.cli;

import io.tierlog.benchmark.report.ResultFile;
import io.tierlog.benchmark.run.RunResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "report", description = "Print the table of saved results, and optionally plot them.")
final class ReportCommand implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "FILE", description = "Files written by --output.")
    private List<Path> files = new ArrayList<>();

    @Option(
            names = "--merge",
            description = "The files are from generators that ran together: combine them into one run.")
    private boolean merge;

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws IOException {
        List<RunResult> runs = new ArrayList<>();
        for (Path file : files) {
            runs.addAll(ResultFile.readRuns(file));
        }
        return output.reportResults(
                merge ? runs.stream().reduce(RunResult::mergeWith).stream().toList() : runs);
    }
}
