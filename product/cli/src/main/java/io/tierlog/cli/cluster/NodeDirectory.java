package io.tierlog.cli.cluster;

import io.tierlog.cli.support.RotatingLogFile;
import java.io.File;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The files of one process of a local cluster, and the process that its pid file names. */
public record NodeDirectory(NodeName name, Path path) {

    private static final int LOG_TAIL_BYTES = 3000;
    private static final int MAX_COMMAND_LINE_READS = 200;

    public Path getDataDirectory() {
        return path.resolve("data");
    }

    public Path getConfigFile() {
        return path.resolve("node.properties");
    }

    public Path getLogFile() {
        return path.resolve("node.log");
    }

    /** Returns the node's process. A zombie, and another program that has reused the pid, do not count. */
    public Optional<ProcessHandle> findProcess() {
        try {
            return ProcessHandle.of(
                            Long.parseLong(Files.readString(getPidFile()).strip()))
                    .filter(process -> readCommandLine(process).contains(getProcessMarker() + " "));
        } catch (NoSuchFileException | NumberFormatException _) {
            return Optional.empty();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    public boolean isRunning() {
        return findProcess().isPresent();
    }

    /** Returns the last lines of the node's log. */
    public String readLogTail() throws IOException {
        try (var input = Files.newInputStream(getLogFile())) {
            long skippedBytes = input.skip(Math.max(0, Files.size(getLogFile()) - LOG_TAIL_BYTES));
            String tail = new String(input.readAllBytes(), StandardCharsets.UTF_8);
            return (skippedBytes > 0 ? tail.substring(tail.indexOf('\n') + 1) : tail).stripTrailing();
        }
    }

    boolean hasData() {
        String[] entries = getDataDirectory().toFile().list();
        return entries != null && entries.length > 0;
    }

    Properties readConfig() throws IOException {
        Properties properties = new Properties();
        try (Reader reader = Files.newBufferedReader(getConfigFile())) {
            properties.load(reader);
        }
        return properties;
    }

    /** Adds {@code settings} to the node's configuration file, keeping its other settings. */
    void updateConfig(Map<String, String> settings) throws IOException {
        Properties properties = Files.exists(getConfigFile()) ? readConfig() : new Properties();
        properties.putAll(settings);
        StringWriter text = new StringWriter();
        properties.store(text, null);
        // The date comment is dropped, and a colon in a value needs no escape.
        writeFileAtomically(
                getConfigFile(),
                text.toString()
                        .lines()
                        .filter(line -> !line.startsWith("#"))
                        .map(line -> line.replace("\\:", ":") + "\n")
                        .collect(Collectors.joining()));
    }

    /** Starts {@code tierlog arguments} in its own session, with its output in the log file. */
    Process startProcess(
            @Nullable String cpus, List<String> jvmOptions, List<String> arguments, Map<String, String> environment)
            throws IOException {
        List<String> command = new ArrayList<>();
        if (cpus != null) {
            command.addAll(List.of("taskset", "-c", cpus));
        }
        // The marker comes first, because the JDK reads only the first 4,096 bytes of another process's command line.
        List<String> markedOptions = Stream.concat(
                        Stream.of(getProcessMarker(), "-D%s=%s".formatted(RotatingLogFile.FILE_PROPERTY, getLogFile())),
                        jvmOptions.stream())
                .toList();
        command.addAll(Processes.createTierlogCommand(markedOptions, arguments));
        Files.createDirectories(path);
        // Each wrapper replaces itself with the next program, so the pid is the JVM's own.
        ProcessBuilder builder = new ProcessBuilder(Processes.detachCommand(command))
                .directory(path.toFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(getLogFile().toFile()));
        builder.environment().clear();
        builder.environment().putAll(environment);
        Process process = builder.start();
        writeFileAtomically(getPidFile(), process.pid() + "\n");
        return process;
    }

    void deletePidFile() throws IOException {
        Files.deleteIfExists(getPidFile());
    }

    static void writeFileAtomically(Path file, String text) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        Files.createDirectories(file.getParent());
        Files.writeString(
                temporaryFile,
                text,
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.SYNC);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }

    /** A process that is replacing its program has an executable, but briefly no arguments. */
    private static String readCommandLine(ProcessHandle process) {
        for (int attempt = 1; ; attempt++) {
            ProcessHandle.Info info = process.info();
            String commandLine = info.commandLine().orElse("");
            if (commandLine.contains(" ") || info.command().isEmpty() || attempt == MAX_COMMAND_LINE_READS) {
                return commandLine;
            }
            LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
        }
    }

    private Path getPidFile() {
        return path.resolve("pid");
    }

    private String getProcessMarker() {
        return "-Dtierlog.node=" + path;
    }
}
