package io.tierlog.systemtests.runner;

import io.tierlog.systemtests.runner.JobDiscovery.TestMethod;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The program behind {@code scripts/test-system}. Its working directory is the module's, as under Maven. */
@Command(
        name = "scripts/test-system",
        mixinStandardHelpOptions = true,
        description =
                "Runs system tests in parallel on the CPUs of the current affinity mask, each class in its own JVM.")
final class SystemTestRunner implements Callable<Integer> {
    private static final int SUMMARY_LINE_COUNT = 25;

    enum ExternalTests {
        EXCLUDE,
        INCLUDE,
        ONLY
    }

    @Parameters(paramLabel = "CLASS[#METHOD]", description = "Simple names or globs (default: every class).")
    private List<String> patterns = List.of();

    @Option(
            names = "--external",
            description = "exclude, include or only the tests tagged external (default: include if tests are named).")
    private ExternalTests externalTests;

    @Option(names = "-D", paramLabel = "KEY=VALUE", description = "A system property of the tests.")
    private Map<String, String> systemProperties = new HashMap<>();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SystemTestRunner())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        List<TestMethod> methods = JobDiscovery.findTestMethods().stream()
                .filter(this::isAllowedByTags)
                .toList();
        List<String> selection = patterns.isEmpty() ? List.of("*") : patterns;
        for (String pattern : selection) {
            if (methods.stream().noneMatch(method -> method.matchesPattern(pattern))) {
                System.err.println("No system test matches " + pattern);
                return CommandLine.ExitCode.USAGE;
            }
        }
        List<TestJob> jobs =
                JobDiscovery.createJobs(methods, method -> selection.stream().anyMatch(method::matchesPattern));
        Path outputDirectory = Files.createTempDirectory(
                Files.createDirectories(Path.of("target", "runs").toAbsolutePath()), "");
        System.out.printf("Running %d jobs, with their output in %s%n", jobs.size(), outputDirectory);
        try (TestClassPath classPath = new TestClassPath(outputDirectory.resolve("lib"))) {
            return printSummary(
                    new JobScheduler(jobs, new JobLauncher(classPath, outputDirectory, systemProperties)).runJobs());
        }
    }

    private boolean isAllowedByTags(TestMethod method) {
        ExternalTests defaultValue = patterns.isEmpty() ? ExternalTests.EXCLUDE : ExternalTests.INCLUDE;
        return switch (externalTests == null ? defaultValue : externalTests) {
            case EXCLUDE -> !method.hasTag(TestTags.EXTERNAL);
            case INCLUDE -> true;
            case ONLY -> method.hasTag(TestTags.EXTERNAL);
        };
    }

    /** Returns the exit code. */
    private static int printSummary(List<TestJob.Result> results) {
        List<TestJob.Result> failures =
                results.stream().filter(TestJob.Result::hasFailed).toList();
        System.out.printf(
                "System tests: %d passed and %d skipped in %d jobs, of which %d failed; %d CPU s%n",
                results.stream().mapToLong(TestJob.Result::passedCount).sum(),
                results.stream().mapToLong(TestJob.Result::skippedCount).sum(),
                results.size(),
                failures.size(),
                results.stream().mapToLong(TestJob.Result::cpuSeconds).sum());
        for (TestJob.Result failure : failures) {
            FailureReport.printLastLines(
                    "FAILED " + failure.name(),
                    failure.failureReport()
                            .lines()
                            .filter(line ->
                                    !line.isBlank() && !line.matches("\\s*(org\\.|java\\.base/|MethodSource ).*\\)"))
                            .limit(SUMMARY_LINE_COUNT)
                            .toList(),
                    SUMMARY_LINE_COUNT);
        }
        return failures.isEmpty() ? 0 : 1;
    }
}
