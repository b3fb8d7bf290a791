package io.tierlog.benchmark.compare;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tierlog with its default settings, started by the {@code tierlog} script of a checkout. */
final class TierlogCluster implements Cluster {
    private static final Logger LOG = LoggerFactory.getLogger(TierlogCluster.class);

    private static final int DEFAULT_BROKER_COUNT = 3;
    private static final int HTTP_PORT_OFFSET = 100;
    private static final String EMBEDDED_STORE_NAME = "store";

    private final Workspace workspace;
    private final String launcherCpus;
    private final Path launcher;
    private final Path directory;
    private final List<String> brokerNames;
    private final List<String> controllerNames = listNodeNames("controller-", CONTROLLER_COUNT);
    private final Map<String, ProcessHandle> nodes = new ConcurrentHashMap<>();

    private boolean secured;

    private TierlogCluster(Workspace workspace, String launcherCpus, Path launcher, int brokerCount) {
        brokerNames = listNodeNames("broker-", brokerCount);
        this.workspace = workspace;
        this.launcherCpus = launcherCpus;
        this.launcher = launcher;
        directory = workspace.dataDirectory.resolve("tierlog");
    }

    static TierlogCluster start(
            Workspace workspace, CpuLayout layout, BenchmarkStore store, Path launcher, Map<String, String> overrides)
            throws IOException, InterruptedException {
        TierlogCluster cluster = new TierlogCluster(workspace, layout.supportCpus(), launcher, layout.getBrokerCount());
        workspace.addCloseAction(cluster::killNodesAndSaveLogs);
        cluster.secured = overrides.containsKey("cluster.secret.file");
        List<String> options = new ArrayList<>(List.of(
                "--brokers",
                String.valueOf(layout.getBrokerCount()),
                "--controllers",
                String.valueOf(CONTROLLER_COUNT),
                "--base-port",
                String.valueOf(workspace.basePort),
                "--broker-cpus",
                String.join(",", layout.brokerCpus()),
                "--s3-endpoint",
                store.endpoint().toString(),
                "--s3-bucket",
                BenchmarkStore.BUCKET));
        overrides.forEach((key, value) -> options.addAll(List.of("--set", key + "=" + value)));
        cluster.runLauncher(options);
        return cluster;
    }

    /** Starts the launcher's default cluster, on all the CPUs of this process. */
    static void startWithEmbeddedStore(Workspace workspace, Path launcher, List<String> options)
            throws IOException, InterruptedException {
        TierlogCluster cluster =
                new TierlogCluster(workspace, CpuLayout.readAllowedCpus(), launcher, DEFAULT_BROKER_COUNT);
        workspace.addCloseAction(cluster::killNodesAndSaveLogs);
        cluster.runLauncher(
                Stream.concat(options.stream(), Stream.of("--base-port", String.valueOf(workspace.basePort)))
                        .toList());
    }

    @Override
    public List<ProcessHandle> getBrokers() {
        return brokerNames.stream().map(nodes::get).filter(Objects::nonNull).toList();
    }

    @Override
    public List<ProcessHandle> getControllers() {
        return controllerNames.stream().map(nodes::get).filter(Objects::nonNull).toList();
    }

    @Override
    public List<URI> listMetricsEndpoints() {
        return IntStream.range(0, secured ? 0 : brokerNames.size())
                .mapToObj(index -> URI.create(
                        "http://127.0.0.1:%d/metrics".formatted(workspace.basePort + HTTP_PORT_OFFSET + index)))
                .toList();
    }

    @Override
    public Path getDataDirectory(int brokerId) {
        return directory.resolve(brokerNames.get(brokerId - 1)).resolve("data");
    }

    @Override
    public void startBroker(int brokerId) throws IOException, InterruptedException {
        runLauncher(List.of("--node", brokerNames.get(brokerId - 1)));
    }

    /** The controllers inherit the launcher's CPUs. */
    private void runLauncher(List<String> options) throws IOException, InterruptedException {
        List<String> command =
                new ArrayList<>(List.of(launcher.toString(), "cluster", "start", "--directory", directory.toString()));
        command.addAll(options);
        workspace.runCommand("launcher", launcherCpus, command);
        readPidFiles();
    }

    /** Accepts only a process whose command line names this cluster's directory, since a pid file can be stale. */
    private void readPidFiles() {
        for (String name : listAllNodeNames()) {
            try {
                long pid = Long.parseLong(
                        Files.readString(directory.resolve(name).resolve("pid")).strip());
                if (Files.readString(Path.of("/proc/" + pid + "/cmdline"))
                        .contains(workspace.dataDirectory.getFileName().toString())) {
                    ProcessHandle.of(pid).ifPresent(process -> nodes.put(name, process));
                }
            } catch (IOException | NumberFormatException e) {
                LOG.debug("{} is not running", name, e);
            }
        }
    }

    private void killNodesAndSaveLogs() {
        readPidFiles();
        Workspace.killProcesses(nodes.values());
        for (String name : listAllNodeNames()) {
            try {
                Files.copy(
                        directory.resolve(name).resolve("node.log"),
                        workspace.getLogFile(name),
                        StandardCopyOption.REPLACE_EXISTING);
            } catch (IOException e) {
                LOG.debug("{} has no log", name, e);
            }
        }
    }

    private List<String> listAllNodeNames() {
        return Stream.of(brokerNames, controllerNames, List.of(EMBEDDED_STORE_NAME))
                .flatMap(List::stream)
                .toList();
    }

    private static List<String> listNodeNames(String prefix, int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(nodeId -> prefix + nodeId)
                .toList();
    }
}
