package io.tierlog.systemtests.runner;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/** The JVM of one {@link TestJob}. Its arguments are the job's name, the file for its result, and its unique ids. */
final class JobWorker implements TestExecutionListener {
    private static final int MAX_STACK_FRAMES = 12;
    private static final int CLOCK_TICKS_PER_SECOND = 100;

    public static void main(String[] arguments) throws IOException {
        // The runner holds the pipe open, so this JVM, and with it the clusters, ends when the runner does.
        Thread.ofPlatform().daemon().start(JobWorker::exitAtEndOfInput);
        Instant startTime = Instant.now();
        SummaryGeneratingListener summaryListener = new SummaryGeneratingListener();
        LauncherFactory.create()
                .execute(
                        LauncherDiscoveryRequestBuilder.request()
                                .selectors(Stream.of(arguments)
                                        .skip(2)
                                        .map(DiscoverySelectors::selectUniqueId)
                                        .toList())
                                .build(),
                        summaryListener,
                        new JobWorker());
        TestExecutionSummary summary = summaryListener.getSummary();
        StringWriter failureReport = new StringWriter();
        summary.printFailuresTo(new PrintWriter(failureReport), MAX_STACK_FRAMES);
        if (summary.getTestsFoundCount() == 0) {
            failureReport.write("The job has run no test");
        }
        new ObjectMapper()
                .writeValue(
                        Path.of(arguments[1]).toFile(),
                        new TestJob.Result(
                                arguments[0],
                                Duration.between(startTime, Instant.now()).toSeconds(),
                                readCpuSeconds(),
                                summary.getTestsSucceededCount(),
                                summary.getTestsAbortedCount() + summary.getTestsSkippedCount(),
                                failureReport.toString()));
        System.exit(0);
    }

    @Override
    public void executionStarted(TestIdentifier test) {
        System.out.printf("%s STARTED %s%n", Instant.now(), test.getDisplayName());
    }

    @Override
    public void executionFinished(TestIdentifier test, TestExecutionResult result) {
        System.out.printf("%s %s %s%n", Instant.now(), result.getStatus(), test.getDisplayName());
        result.getThrowable().ifPresent(failure -> failure.printStackTrace(System.out));
    }

    private static void exitAtEndOfInput() {
        try {
            System.in.readAllBytes();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        System.exit(1);
    }

    /** Returns the CPU time of this process and of its exited children, or 0 on a system other than Linux. */
    private static long readCpuSeconds() throws IOException {
        Path statFile = Path.of("/proc/self/stat");
        if (!Files.exists(statFile)) {
            return 0;
        }
        // The fields 14 to 17 are utime, stime, cutime and cstime.
        return Stream.of(Files.readString(statFile).split(" "))
                        .skip(13)
                        .limit(4)
                        .mapToLong(Long::parseLong)
                        .sum()
                / CLOCK_TICKS_PER_SECOND;
    }
}
