package io.tierlog.benchmark.cli;

import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code scripts/benchmark}. Exit codes: 0, 1 for a failure or a void run, 2 for wrong usage. */
@Command(
        name = "benchmark",
        description = "Verified, open-loop benchmarks. See docs/benchmarks.md.",
        footer = "  catalog  Measure a local cluster with a synthetic catalog.",
        subcommands = {
            RunCommand.class,
            GroupsCommand.class,
            TransactionsCommand.class,
            CompactionCommand.class,
            MonitoringCommand.class,
            RequestsCommand.class,
            CompareCommand.class,
            ReportCommand.class
        })
public final class BenchmarkMain {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = CommandLine.ScopeType.INHERIT,
            description = "Show this help.")
    boolean helpRequested;

    private BenchmarkMain() {}

    public static void main(String[] arguments) {
        System.setProperty("logback.configurationFile", "benchmark-logback.xml");
        System.exit(createCommandLine().execute(arguments));
    }

    static CommandLine createCommandLine() {
        return createCommandLine(new BenchmarkMain());
    }

    /** Returns a parser for {@code rootCommand} with the error messages and exit codes of all benchmark commands. */
    public static CommandLine createCommandLine(Object rootCommand) {
        return new CommandLine(rootCommand)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(120)
                .setUsageHelpLongOptionsMaxWidth(40)
                .setExecutionExceptionHandler((failure, command, parseResult) -> {
                    command.getErr()
                            .println("Error: " + Objects.requireNonNullElse(failure.getMessage(), failure.toString()));
                    if (failure.getCause() != null) {
                        command.getErr().println("Cause: " + failure.getCause());
                    }
                    return failure instanceof IllegalArgumentException ? 2 : 1;
                });
    }
}
