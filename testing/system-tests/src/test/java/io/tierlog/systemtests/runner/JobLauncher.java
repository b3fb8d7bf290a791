package io.tierlog.systemtests.runner;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** Starts the JVM of a job, with its output in a file, and reads its result. */
final class JobLauncher {
    /** JUnit's timeouts interrupt a test. This one ends a JVM that does not react. */
    private static final Duration JOB_TIMEOUT = Duration.ofMinutes(45);

    private final TestClassPath classPath;
    private final Path outputDirectory;
    private final Map<String, String> systemProperties;
    private final Instant runStartTime = Instant.now();

    JobLauncher(TestClassPath classPath, Path outputDirectory, Map<String, String> systemProperties) {
        this.classPath = classPath;
        this.outputDirectory = outputDirectory;
        this.systemProperties = systemProperties;
    }

    /** The jobs that start later use the archive. */
    void createClassArchive(Collection<Integer> cpus) throws IOException, InterruptedException {
        classPath.createArchive(Cpus.createPinningPrefix(cpus));
    }

    RunningJob startJob(TestJob job, Collection<Integer> cpus) throws IOException {
        Path directory =
                Files.createDirectory(outputDirectory.resolve(job.name().replace('#', '-')));
        List<String> command = new ArrayList<>(Cpus.createPinningPrefix(cpus));
        command.addAll(classPath.createJavaCommand());
        command.addAll(List.of(
                "-ea",
                "-Xmx2g",
                "-Djunit.jupiter.execution.timeout.default=10m",
                "-D%s=%s".formatted(TestCluster.PARENT_DIRECTORY_PROPERTY, directory)));
        if (!job.needsExclusiveCpus()) {
            // Without continuous load, the optimizing compiler doubles the CPU time of the test's JVM.
            command.add("-XX:TieredStopAtLevel=1");
        }
        systemProperties.forEach((key, value) -> command.add("-D" + key + "=" + value));
        command.addAll(List.of(
                JobWorker.class.getName(),
                job.name(),
                directory.resolve("result.json").toString()));
        command.addAll(job.uniqueIds());
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(
                        directory.resolve(FailureReport.OUTPUT_FILE_NAME).toFile())
                .start();
        return new RunningJob(job, directory, process);
    }

    final class RunningJob {
        private final TestJob job;
        private final Path directory;
        private final Process process;
        private final Instant startTime = Instant.now();
        private final FailureReport failureReport;

        private RunningJob(TestJob job, Path directory, Process process) throws IOException {
            this.job = job;
            this.directory = directory;
            this.process = process;
            failureReport = new FailureReport(directory);
        }

        boolean hasEnded() {
            if (Instant.now().isAfter(startTime.plus(JOB_TIMEOUT))) {
                process.destroyForcibly();
            }
            return !process.isAlive();
        }

        /** Prints one line about the ended job, and the details if it has failed. */
        TestJob.Result collectResult() throws IOException {
            Path resultFile = directory.resolve("result.json");
            TestJob.Result result = Files.exists(resultFile)
                    ? new ObjectMapper().readValue(resultFile.toFile(), TestJob.Result.class)
                    : new TestJob.Result(
                            job.name(),
                            Duration.between(startTime, Instant.now()).toSeconds(),
                            0,
                            0,
                            0,
                            "The JVM exited with code %d and without a result".formatted(process.exitValue()));
            System.out.printf(
                    "%-6s at %4d s: %4d s, %4d CPU s, %3d passed, %2d skipped  %s%n",
                    result.hasFailed() ? "FAILED" : "ok",
                    Duration.between(runStartTime, Instant.now()).toSeconds(),
                    result.wallSeconds(),
                    result.cpuSeconds(),
                    result.passedCount(),
                    result.skippedCount(),
                    result.name());
            if (result.hasFailed()) {
                failureReport.printDetails(result);
            }
            return result;
        }
    }
}
