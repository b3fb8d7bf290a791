package io.tierlog.systemtests.harness;

import io.tierlog.cli.cluster.Processes;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A long-running external program that does not outlive the test JVM, however that ends. */
public final class ServiceProcess implements Closeable {
    private final Process process;
    private final Closeable watchdog;

    public ServiceProcess(ProcessBuilder builder, Path logFile) throws IOException {
        this(builder.redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile())));
    }

    /** Starts the program with the redirections of {@code builder}. */
    public ServiceProcess(ProcessBuilder builder) throws IOException {
        process = builder.start();
        watchdog = Processes.runAfterExit(List.of("sh", "-c", "kill -s KILL " + process.pid()));
    }

    public Process getProcess() {
        return process;
    }

    /** Kills the program. */
    @Override
    public void close() throws IOException {
        watchdog.close();
        process.destroyForcibly().onExit().join();
    }
}
