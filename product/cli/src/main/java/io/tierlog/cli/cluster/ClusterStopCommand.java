package io.tierlog.cli.cluster;

import io.tierlog.cli.support.BaseCommand;
import io.tierlog.cli.support.CommandException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "stop",
        description =
                "Stop a local cluster, or one node. A full stop first uploads every committed record, and exits with 1 if it stops without that.")
@SuppressWarnings("NullAway.Init")
final class ClusterStopCommand extends BaseCommand {
    @Option(names = "--directory", required = true, paramLabel = "DIR", description = "The directory of the cluster.")
    Path path;

    @Option(
            names = "--node",
            paramLabel = "NAME",
            converter = NodeName.Converter.class,
            description = "Stop only broker-N, controller-N, reader-N or store.")
    @Nullable
    NodeName node;

    @Option(
            names = "--flush-timeout-seconds",
            paramLabel = "N",
            description = "How long a full stop waits for uploads. Default: ${DEFAULT-VALUE}.")
    int flushTimeoutSeconds = 45;

    @Option(names = "--kill", description = "Send SIGKILL, without a flush or a handover.")
    boolean kill;

    record Result(List<String> stoppedNodes, boolean flushed) {}

    @Override
    protected void runCommand() throws IOException, InterruptedException {
        if (!ClusterDirectory.containsCluster(path)) {
            throw new CommandException(path + " holds no cluster");
        }
        ClusterDirectory directory = new ClusterDirectory(path);
        List<NodeName> allNodes = directory.readLayout().listNodes();
        checkUsage(node == null || allNodes.contains(node), "--node " + node + " is not one of " + allNodes);
        List<NodeName> nodes = node == null ? allNodes : List.of(node);
        ClusterStopper stopper = new ClusterStopper(directory, this::printMessage);
        List<String> runningNodes =
                stopper.listRunningNodes(nodes).stream().map(NodeName::toString).toList();
        boolean requiresFlush = !kill && node == null && !runningNodes.isEmpty();
        boolean flushed = requiresFlush && stopper.flushCluster(Duration.ofSeconds(flushTimeoutSeconds));
        if (kill) {
            stopper.killNodes(nodes);
        } else {
            stopper.stopNodes(nodes);
        }
        String summary = runningNodes.isEmpty() ? "Already stopped" : "Stopped " + String.join(", ", runningNodes);
        printResult(
                new Result(runningNodes, flushed), (flushed ? "Every committed record is uploaded\n" : "") + summary);
        if (requiresFlush && !flushed) {
            throw new CommandException(
                    "The cluster has stopped without a complete flush; keep the brokers' data directories");
        }
    }
}
