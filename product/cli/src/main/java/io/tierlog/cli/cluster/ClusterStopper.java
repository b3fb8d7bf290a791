package io.tierlog.cli.cluster;

import io.tierlog.cli.cluster.NodeName.Kind;
import io.tierlog.cli.support.ClusterFlusher;
import io.tierlog.cli.support.CommandException;
import io.tierlog.cli.support.FailureMessages;
import io.tierlog.cli.support.Polling;
import io.tierlog.common.RequestException;
import io.tierlog.common.config.ConfigException;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Stops the nodes of a local cluster. */
public final class ClusterStopper {
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);
    private static final int REQUEST_TIMEOUT_MS = 3000;

    private final ClusterDirectory directory;
    private final ClusterLayout layout;
    private final Consumer<String> messageSink;

    public ClusterStopper(ClusterDirectory directory, Consumer<String> messageSink) throws IOException {
        this.directory = directory;
        this.layout = directory.readLayout();
        this.messageSink = messageSink;
    }

    /** Makes sure that the nodes do not outlive this JVM, however it ends. Closing the result cancels that. */
    public static Closeable killClusterAfterExit(ClusterDirectory directory) throws IOException {
        return Processes.runAfterExit(Processes.createTierlogCommand(
                List.of(), List.of("cluster", "stop", "--kill", "--directory=" + directory.getPath())));
    }

    /** Ends writes and uploads every committed record. Returns false, after a message with the reason, if it cannot. */
    public boolean flushCluster(Duration timeout) throws IOException, InterruptedException {
        try {
            if (layout.listNodes(Kind.BROKER).stream()
                    .noneMatch(broker -> directory.getNode(broker).isRunning())) {
                throw new CommandException("no broker is running");
            }
            if (!ClusterStarter.isControllerQuorumRunning(directory, layout)) {
                throw new CommandException("most controllers are stopped");
            }
            if (layout.s3Endpoint() == null
                    && !directory.getNode(NodeName.STORE).isRunning()) {
                throw new CommandException("the local store is stopped");
            }
            var client = directory.createOperatorClient(REQUEST_TIMEOUT_MS);
            new ClusterFlusher(client, null, true).flushPartitions(timeout);
            return true;
        } catch (CommandException | ConfigException | IOException | RequestException failure) {
            messageSink.accept("Could not flush: %s%nRecords that are not uploaded exist only on the brokers' disks."
                    .formatted(FailureMessages.describeFailure(failure)));
            return false;
        }
    }

    /** Stops {@code nodes} with SIGTERM: brokers first, since they hand over through the controllers, the store last. */
    public void stopNodes(List<NodeName> nodes) throws IOException, InterruptedException {
        for (Kind kind : Kind.values()) {
            List<NodeName> group =
                    nodes.stream().filter(node -> node.kind() == kind).toList();
            for (ProcessHandle process : findProcesses(group)) {
                process.destroy();
                // A paused process handles SIGTERM only after it is resumed.
                Processes.sendSignal(process.pid(), "CONT");
            }
            if (!waitForExit(group)) {
                messageSink.accept("%s did not stop within %d s; sending SIGKILL."
                        .formatted(listRunningNodes(group), EXIT_TIMEOUT.toSeconds()));
                killNodes(group);
            }
        }
    }

    /** Ends {@code nodes} with SIGKILL, all at once. */
    public void killNodes(List<NodeName> nodes) throws IOException, InterruptedException {
        findProcesses(nodes).forEach(ProcessHandle::destroyForcibly);
        if (!waitForExit(nodes)) {
            throw new CommandException(listRunningNodes(nodes) + " did not exit after SIGKILL");
        }
    }

    public List<NodeName> listRunningNodes(List<NodeName> nodes) {
        return nodes.stream()
                .filter(node -> directory.getNode(node).isRunning())
                .toList();
    }

    /** The lock makes a concurrent start finish writing its pid files first. */
    private List<ProcessHandle> findProcesses(List<NodeName> nodes) throws IOException {
        try (Closeable _ = directory.acquireLock()) {
            return nodes.stream()
                    .flatMap(node -> directory.getNode(node).findProcess().stream())
                    .toList();
        }
    }

    private boolean waitForExit(List<NodeName> nodes) throws IOException, InterruptedException {
        if (!Polling.waitUntil(EXIT_TIMEOUT, () -> listRunningNodes(nodes).isEmpty())) {
            return false;
        }
        try (Closeable _ = directory.acquireLock()) {
            for (NodeName node : nodes) {
                if (!directory.getNode(node).isRunning()) {
                    directory.getNode(node).deletePidFile();
                }
            }
        }
        return true;
    }
}
