package io.tierlog.systemtests.harness;

import io.tierlog.cli.cluster.Processes;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;

/** Finds and runs programs. */
public final class Programs {
    /** Maven runs the tests in the module's directory. */
    public static final Path REPOSITORY_ROOT =
            Path.of("").toAbsolutePath().getParent().getParent();

    /** Where {@code scripts/install-tools} installs programs. */
    public static final Path TOOLS_DIRECTORY = REPOSITORY_ROOT.resolve(".tools");

    /** Selects this JVM's class data archive, if it has one. A JVM with another class path ignores the archive. */
    static final List<String> CLASS_ARCHIVE_OPTIONS = ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
            .filter(option -> option.startsWith("-XX:SharedArchiveFile=") || option.startsWith("-Xlog:"))
            .toList();

    private static final Duration TIMEOUT = Duration.ofMinutes(8);

    private Programs() {}

    /** Returns the path of an external program. A test that calls this must be tagged {@code external}. */
    public static String findProgram(String name) {
        return Stream.concat(
                        Stream.of(TOOLS_DIRECTORY.resolve("conda/bin")),
                        Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                                .map(Path::of))
                .map(directory -> directory.resolve(name))
                .filter(Files::isExecutable)
                .findFirst()
                .orElseThrow(() -> new AssertionError(name + " is not installed; run scripts/install-tools"))
                .toString();
    }

    public static CommandResult runProgram(String stdin, String... command) throws IOException, InterruptedException {
        return runProgram(new ProcessBuilder(command), stdin);
    }

    /** Runs the program to its end; kills it and fails if that takes longer than {@link #TIMEOUT}. */
    public static CommandResult runProgram(ProcessBuilder builder, String stdin)
            throws IOException, InterruptedException {
        Path streams = Files.createTempDirectory("tierlog-streams-");
        try {
            Process process = builder.redirectInput(
                            Files.writeString(streams.resolve("stdin"), stdin).toFile())
                    .redirectOutput(streams.resolve("stdout").toFile())
                    .redirectError(streams.resolve("stderr").toFile())
                    .start();
            try {
                if (!process.waitFor(TIMEOUT)) {
                    throw new AssertionError("%s did not exit within %s; stderr:%n%s"
                            .formatted(builder.command(), TIMEOUT, readText(streams.resolve("stderr"))));
                }
            } finally {
                process.destroyForcibly();
            }
            return new CommandResult(
                    process.exitValue(), readText(streams.resolve("stdout")), readText(streams.resolve("stderr")));
        } finally {
            Utils.delete(streams.toFile());
        }
    }

    /** Returns the {@code tierlog} command on the tests' own classes, with the environment of a test cluster. */
    public static ProcessBuilder createTierlogProcess(String... arguments) {
        ProcessBuilder builder = new ProcessBuilder(Processes.createTierlogCommand(
                List.of(
                        "-XX:TieredStopAtLevel=1",
                        "-XX:+UseSerialGC",
                        "--enable-native-access=ALL-UNNAMED",
                        "--sun-misc-unsafe-memory-access=allow"),
                List.of(arguments)));
        builder.command().addAll(1, CLASS_ARCHIVE_OPTIONS);
        builder.environment().putAll(TestCluster.NODE_ENVIRONMENT);
        return builder;
    }

    public static CommandResult runTierlog(String... arguments) throws IOException, InterruptedException {
        return runProgram(createTierlogProcess(arguments), "");
    }

    /** Returns the processes whose command line contains {@code text}. */
    public static List<ProcessHandle> findProcesses(String text) {
        return ProcessHandle.allProcesses()
                .filter(process -> process.info().commandLine().orElse("").contains(text))
                .toList();
    }

    private static String readText(Path file) throws IOException {
        return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    }
}
