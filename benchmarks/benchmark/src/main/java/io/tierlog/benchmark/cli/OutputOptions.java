package io.tierlog.benchmark.cli;

import io.tierlog.benchmark.report.CompactTable;
import io.tierlog.benchmark.report.LatencyPlot;
import io.tierlog.benchmark.report.ResultFile;
import io.tierlog.benchmark.report.ResultTable;
import io.tierlog.benchmark.run.RunResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where the results of a command go. */
final class OutputOptions {
    @Option(names = "--output", paramLabel = "FILE", description = "Write the results as JSON, for the report command.")
    private @Nullable Path jsonFile;

    @Option(names = "--plot", paramLabel = "FILE", description = "Write an SVG plot of p99 latency against rate.")
    private @Nullable Path plotFile;

    @Option(names = "--compact", description = "Print only one short line for each step.")
    private boolean compact;

    void saveResults(List<RunResult> runs) {
        try {
            if (jsonFile != null) {
                ResultFile.writeRuns(jsonFile, runs);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Prints and writes the results, and returns the exit code: 1 if a run is void. */
    int reportResults(List<RunResult> runs) throws IOException {
        System.out.print(compact ? CompactTable.formatRuns(runs) : ResultTable.formatRuns(runs));
        saveResults(runs);
        if (plotFile != null) {
            Files.writeString(plotFile, LatencyPlot.renderSvg(runs));
        }
        return runs.stream().allMatch(RunResult::isVerified) ? 0 : 1;
    }
}
