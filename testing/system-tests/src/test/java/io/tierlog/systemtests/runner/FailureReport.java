package io.tierlog.systemtests.runner;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Prints what is needed to find the cause of a failed job where its files are not kept, as in CI. */
final class FailureReport {
    static final String OUTPUT_FILE_NAME = "output.log";

    private static final Path CPU_PRESSURE_FILE = Path.of("/proc/pressure/cpu");
    private static final Pattern TIME_PATTERN =
            Pattern.compile("\\d{4}-\\d\\d-\\d\\dT\\d\\d:\\d\\d:\\d\\d(\\.\\d+)?(Z|[+-]\\d\\d:\\d\\d)");
    private static final int EXCERPT_LINE_COUNT = 25;
    private static final int MAX_LINE_LENGTH = 400;

    private final Path jobDirectory;
    private final Instant startTime = Instant.now();
    private final Duration startStallTime = readCpuStallTime();

    /** Call this when the job starts. */
    FailureReport(Path jobDirectory) throws IOException {
        this.jobDirectory = jobDirectory;
    }

    void printDetails(TestJob.Result result) throws IOException {
        System.out.println(result.failureReport());
        System.out.printf(
                "From %s to %s, runnable threads on this machine waited for a CPU in %d%% of the time%n",
                startTime,
                Instant.now(),
                readCpuStallTime().minus(startStallTime).toMillis()
                        * 100
                        / Duration.between(startTime, Instant.now()).toMillis());
        // The first time in a message, such as that of a history's first violation, can lie long before the end.
        Optional<Instant> failureTime = findTime(result.failureReport());
        try (Stream<Path> files = Files.walk(jobDirectory, 3)) {
            for (Path log : files.filter(file -> file.endsWith("node.log") || file.endsWith(OUTPUT_FILE_NAME))
                    .sorted()
                    .toList()) {
                printExcerpts(log, failureTime);
            }
        }
    }

    private static void printExcerpts(Path log, Optional<Instant> failureTime) throws IOException {
        List<String> lines = readLines(log);
        // A test logs its steps at INFO, and the stock clients log each retry at WARN.
        String levelPattern =
                log.endsWith(OUTPUT_FILE_NAME) ? "\\S+ (INFO|ERROR|STARTED|FAILED) .*" : "\\S+ (WARN|ERROR) .*";
        printLastLines(
                "Selected earlier lines of " + log,
                lines.stream()
                        .limit(Math.max(0, lines.size() - EXCERPT_LINE_COUNT))
                        .filter(line -> line.matches(levelPattern))
                        .toList(),
                EXCERPT_LINE_COUNT);
        failureTime.ifPresent(time -> printLastLines(
                "From %s on in %s".formatted(time, log),
                lines.stream()
                        .dropWhile(line -> findTime(line).filter(time::isBefore).isEmpty())
                        .limit(EXCERPT_LINE_COUNT)
                        .toList(),
                EXCERPT_LINE_COUNT));
        printLastLines("The end of " + log, lines, EXCERPT_LINE_COUNT);
    }

    private static Optional<Instant> findTime(String text) {
        return TIME_PATTERN.matcher(text).results().findFirst().map(match -> Instant.parse(match.group()));
    }

    static void printLastLines(String title, List<String> lines, int count) {
        if (!lines.isEmpty()) {
            System.out.println("--- " + title);
        }
        lines.stream()
                .skip(Math.max(0, lines.size() - count))
                .forEach(line -> System.out.println(line.substring(0, Math.min(line.length(), MAX_LINE_LENGTH))));
    }

    private static List<String> readLines(Path file) throws IOException {
        return new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
                .lines()
                .toList();
    }

    /** Returns zero if the kernel has no pressure stall information. */
    private static Duration readCpuStallTime() throws IOException {
        return Files.exists(CPU_PRESSURE_FILE)
                ? Duration.ofMillis(
                        Long.parseLong(readLines(CPU_PRESSURE_FILE).getFirst().split("total=")[1]) / 1000)
                : Duration.ZERO;
    }
}
