package io.tierlog.benchmark.compare;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The processes, directories and ports of one run. Closing it, or the exit of this JVM, kills the processes and deletes
 * the directories. Thread-safe.
 */
final class Workspace implements AutoCloseable {
    static final String JAVA =
            Path.of(System.getProperty("java.home"), "bin", "java").toString();
    static final int PORT_COUNT = 210;
    private static final Logger LOG = LoggerFactory.getLogger(Workspace.class);
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    final Path dataDirectory;
    final Path storeDirectory;
    final Path logDirectory;
    /** The first of {@link #PORT_COUNT} ports that were free. */
    final int basePort = findFreePorts();

    private final String secretKey = UUID.randomUUID().toString();
    private final List<ProcessHandle> processes = new CopyOnWriteArrayList<>();
    private final List<Runnable> closeActions = new CopyOnWriteArrayList<>();
    private final Thread shutdownHook = new Thread(this::releaseResources);
    private boolean released;

    /** {@code logDirectory} is kept. The other two arguments are the parents of temporary directories. */
    Workspace(Path dataParent, Path storeParent, Path logDirectory) throws IOException {
        this.logDirectory = Files.createDirectories(logDirectory);
        dataDirectory = Files.createTempDirectory(Files.createDirectories(dataParent), "cluster-");
        storeDirectory = Files.createTempDirectory(storeParent, "tierlog-benchmark-");
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Starts {@code command} on {@code cpus}, with the store's credentials, and appends its output to NAME.log. */
    synchronized Process startProcess(String name, String cpus, List<String> command) throws IOException {
        if (released) {
            throw new IOException("Cannot start %s: the run has ended".formatted(name));
        }
        ProcessBuilder builder = new ProcessBuilder(Stream.concat(Stream.of("taskset", "-c", cpus), command.stream())
                        .toList())
                .redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(getLogFile(name).toFile()));
        builder.environment().keySet().removeIf(key -> key.startsWith("AWS_") || key.startsWith("MINIO_"));
        builder.environment()
                .putAll(Map.of(
                        "AWS_ACCESS_KEY_ID",
                        "benchmark",
                        "AWS_SECRET_ACCESS_KEY",
                        secretKey,
                        "AWS_REGION",
                        "us-east-1",
                        "AWS_EC2_METADATA_DISABLED",
                        "true",
                        "MINIO_ROOT_USER",
                        "benchmark",
                        "MINIO_ROOT_PASSWORD",
                        secretKey,
                        "MINIO_UPDATE",
                        "off",
                        "MINIO_CALLHOME_ENABLE",
                        "off",
                        "MINIO_BROWSER",
                        "off"));
        Process process = builder.start();
        processes.add(process.toHandle());
        return process;
    }

    /** Runs {@code command} to its end, and throws if it fails. */
    void runCommand(String name, String cpus, List<String> command) throws IOException, InterruptedException {
        waitForSuccess(name, startProcess(name, cpus, command));
    }

    void waitForSuccess(String name, Process process) throws IOException, InterruptedException {
        if (!process.waitFor(START_TIMEOUT) || process.exitValue() != 0) {
            throw new IOException(
                    "%s failed, or exceeded timeout=%s; see %s".formatted(name, START_TIMEOUT, getLogFile(name)));
        }
    }

    void waitForPort(String name, ProcessHandle process, int port) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                new Socket(InetAddress.getLoopbackAddress(), port).close();
                return;
            } catch (IOException e) {
                if (!process.isAlive() || System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
                    throw new IOException(
                            "%s does not listen on port=%d; see %s".formatted(name, port, getLogFile(name)), e);
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    /** Runs {@code action} after the processes have been killed, and before the directories are deleted. */
    void addCloseAction(Runnable action) {
        closeActions.add(action);
    }

    Path getLogFile(String name) {
        return logDirectory.resolve(name + ".log");
    }

    static void killProcesses(Collection<ProcessHandle> targets) {
        targets.forEach(ProcessHandle::destroyForcibly);
        targets.forEach(process -> process.onExit()
                .completeOnTimeout(process, 30, TimeUnit.SECONDS)
                .join());
    }

    @Override
    public void close() {
        releaseResources();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }

    private synchronized void releaseResources() {
        if (released) {
            return;
        }
        released = true;
        killProcesses(processes.stream()
                .filter(ProcessHandle::isAlive)
                .flatMap(process -> Stream.concat(process.descendants(), Stream.of(process)))
                .toList());
        closeActions.forEach(Runnable::run);
        for (Path directory : List.of(dataDirectory, storeDirectory)) {
            try {
                Utils.delete(directory.toFile());
            } catch (IOException e) {
                LOG.error("Cannot delete {}", directory, e);
            }
        }
    }

    private static int findFreePorts() {
        return ThreadLocalRandom.current()
                // Ephemeral ports start at 16,384 on some machines.
                .ints(100, 10_000, 16_384 - PORT_COUNT)
                .filter(firstPort ->
                        IntStream.range(firstPort, firstPort + PORT_COUNT).allMatch(Workspace::isPortFree))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("Found no range of " + PORT_COUNT + " free ports"));
    }

    private static boolean isPortFree(int port) {
        try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
