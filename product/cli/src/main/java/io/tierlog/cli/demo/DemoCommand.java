package io.tierlog.cli.demo;

import io.tierlog.cli.cluster.ClusterDirectory;
import io.tierlog.cli.cluster.ClusterLayout;
import io.tierlog.cli.cluster.ClusterStarter;
import io.tierlog.cli.cluster.ClusterStopper;
import io.tierlog.cli.cluster.PortRange;
import io.tierlog.cli.node.JvmOptions;
import io.tierlog.cli.support.BaseCommand;
import java.io.Closeable;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description = {
            "Run the main job on a temporary local cluster, verify every record, and stop.",
            "It writes freight events, kills a leader, evicts every local copy and replays the history from the store."
        })
public final class DemoCommand extends BaseCommand {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The first of the cluster's 200 ports (default: a free range).")
    @Nullable
    Integer basePort;

    @Override
    protected void runCommand() throws Exception {
        Consumer<String> output = isJsonRequested() ? this::printMessage : System.out::println;
        ClusterDirectory directory = new ClusterDirectory(Files.createTempDirectory("tierlog-demo-"));
        DemoScenario.Result result;
        try (PortRange ports = PortRange.reserveRange();
                Closeable _ = ClusterStopper.killClusterAfterExit(directory)) {
            result = runOnCluster(
                    directory,
                    new ClusterLayout(
                            3,
                            3,
                            Objects.requireNonNullElse(basePort, ports.getBasePort()),
                            null,
                            ClusterLayout.LOCAL_BUCKET,
                            List.of()),
                    output);
        } catch (Exception failure) {
            printMessage("The demo failed. The logs of its nodes remain in " + directory.getPath());
            throw failure;
        }
        Utils.delete(directory.getPath().toFile());
        printResult(
                result,
                "\nVerified: all %d acknowledged events were read once, unchanged and at their acknowledged offsets, from both tiers"
                        .formatted(result.eventCount()));
    }

    private static DemoScenario.Result runOnCluster(
            ClusterDirectory directory, ClusterLayout layout, Consumer<String> output) throws Exception {
        output.accept("Starting 3 brokers, 3 controllers and an S3 store in " + directory.getPath());
        directory.configureCluster(layout, Map.of());
        // The demo ends before the optimizing compiler saves time, and on a small machine it would use the nodes'
        // cores.
        Map<String, String> environment = new HashMap<>(System.getenv());
        environment.putIfAbsent(JvmOptions.EXTRA_OPTIONS_VARIABLE, "-XX:TieredStopAtLevel=1");
        ClusterStopper stopper = new ClusterStopper(directory, output);
        try {
            ClusterStarter starter = new ClusterStarter(directory, environment, output);
            starter.launchNodes(layout.listNodes());
            starter.waitUntilReady(layout.listNodes(), START_TIMEOUT);
            output.accept("The cluster serves the Kafka protocol on " + layout.getBootstrapServers());
            DemoScenario.Result result = new DemoScenario(directory, environment, output).runSteps();
            output.accept("Stopping the cluster");
            stopper.stopNodes(layout.listNodes());
            return result;
        } finally {
            stopper.killNodes(layout.listNodes());
        }
    }
}
