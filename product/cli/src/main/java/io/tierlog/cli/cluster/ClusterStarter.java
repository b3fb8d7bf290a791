package io.tierlog.cli.cluster;

import io.tierlog.cli.cluster.NodeName.Kind;
import io.tierlog.cli.node.JvmOptions;
import io.tierlog.cli.support.CommandException;
import io.tierlog.cli.support.Polling;
import io.tierlog.common.RequestException;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.objectstore.s3.S3Config;
import io.tierlog.server.operator.ClusterDescription;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.requests.ApiVersionsRequest;

/** Starts the stopped nodes of a configured local cluster, in parallel, and waits until they serve requests. */
public final class ClusterStarter {
    /** A killed process can hold its ports for a moment after it has disappeared. */
    private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(10);
    private static final int PROBE_TIMEOUT_MS = 3000;

    private final ClusterDirectory directory;
    private final ClusterLayout layout;
    private final Map<String, String> environment;
    private final Consumer<String> messageSink;
    private final Map<NodeName, Process> startedProcesses = new LinkedHashMap<>();
    private final OperatorClient client;

    /** {@code environment} is the environment of the nodes, apart from the local store's credentials. */
    public ClusterStarter(ClusterDirectory directory, Map<String, String> environment, Consumer<String> messageSink)
            throws IOException {
        this.directory = directory;
        this.layout = directory.readLayout();
        this.environment = createNodeEnvironment(layout, environment);
        this.messageSink = messageSink;
        client = directory.createOperatorClient(PROBE_TIMEOUT_MS);
    }

    /** Starts those of {@code nodes} that are not running, without waiting for them. */
    public void launchNodes(List<NodeName> nodes) throws IOException, InterruptedException {
        try (Closeable _ = directory.acquireLock()) {
            List<NodeName> stoppedNodes = nodes.stream()
                    .filter(node -> !directory.getNode(node).isRunning())
                    .toList();
            checkPortsFree(layout, stoppedNodes);
            // Dependencies first: the store, then the controllers, then the brokers.
            for (NodeName node : stoppedNodes.reversed()) {
                startedProcesses.put(node, launchNode(directory.getNode(node)));
            }
        }
    }

    /** Waits until {@code nodes} serve requests, and fails with the node's log if one of them exits. */
    public void waitUntilReady(List<NodeName> nodes, Duration timeout) throws IOException, InterruptedException {
        List<NodeName> pendingNodes = new ArrayList<>(nodes);
        boolean quorumRunning = isControllerQuorumRunning(directory, layout);
        if (!quorumRunning && pendingNodes.removeIf(node -> node.kind() == Kind.BROKER || node.kind() == Kind.READER)) {
            messageSink.accept(
                    "Most controllers are stopped. A started broker serves requests once they have a quorum.");
        }
        boolean ready = Polling.waitUntil(timeout, () -> {
            checkProcessesAlive();
            pendingNodes.removeIf(node -> isNodeReady(node, nodes));
            return pendingNodes.isEmpty();
        });
        if (!ready) {
            NodeDirectory node = directory.getNode(pendingNodes.getLast());
            throw new CommandException("%s did not become ready within %d s. The end of %s:%n%s"
                    .formatted(pendingNodes, timeout.toSeconds(), node.getLogFile(), node.readLogTail()));
        }
        if (nodes.containsAll(layout.listNodes()) && !Polling.waitUntil(ELECTION_TIMEOUT, this::hasAllLeaders)) {
            messageSink.accept("Some partitions have no leader yet; 'tierlog status' lists them.");
        }
    }

    static void checkPortsFree(ClusterLayout layout, List<NodeName> nodes) throws IOException, InterruptedException {
        for (NodeName node : nodes) {
            for (int port : layout.listPorts(node)) {
                if (!Polling.waitUntil(PORT_RELEASE_TIMEOUT, () -> PortRange.isPortFree(port))) {
                    throw new CommandException(
                            "Port %d, which %s needs, is in use. Stop its user, or give a new cluster another --base-port."
                                    .formatted(port, node));
                }
            }
        }
    }

    static boolean isControllerQuorumRunning(ClusterDirectory directory, ClusterLayout layout) {
        long runningCount = layout.listNodes(Kind.CONTROLLER).stream()
                .filter(controller -> directory.getNode(controller).isRunning())
                .count();
        return runningCount > layout.controllerCount() / 2;
    }

    /** Nodes always get fixed credentials and a region, so that the SDK never queries an instance metadata service. */
    static Map<String, String> createNodeEnvironment(ClusterLayout layout, Map<String, String> baseEnvironment) {
        Map<String, String> environment = new HashMap<>(baseEnvironment);
        // A variable such as TIERLOG_NODE_ID would override the configuration file of every node.
        environment.keySet().removeIf(name -> name.matches("TIERLOG_(?!JAVA_|LOG_).*"));
        environment.put("AWS_EC2_METADATA_DISABLED", "true");
        environment.putIfAbsent("AWS_REGION", S3Config.DEFAULT_ENDPOINT_REGION);
        if (layout.s3Endpoint() == null) {
            environment.remove("AWS_SESSION_TOKEN");
            environment.put("AWS_ACCESS_KEY_ID", "local");
            environment.put("AWS_SECRET_ACCESS_KEY", "local");
        } else if (!environment.keySet().containsAll(List.of("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"))) {
            throw new CommandException(
                    "Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY for the store at " + layout.s3Endpoint());
        }
        return environment;
    }

    private Process launchNode(NodeDirectory node) throws IOException {
        JvmOptions jvmOptions = new JvmOptions(environment);
        List<String> serverArguments =
                List.of("server", "--config", node.getConfigFile().toString());
        return switch (node.name().kind()) {
            case BROKER ->
                node.startProcess(
                        layout.brokerCpus().isEmpty()
                                ? null
                                : layout.brokerCpus().get(node.name().id() - 1),
                        jvmOptions.getBrokerOptions(layout.brokerCount() + layout.readerCount()),
                        serverArguments,
                        environment);
            case READER ->
                node.startProcess(
                        null,
                        jvmOptions.getBrokerOptions(layout.brokerCount() + layout.readerCount()),
                        serverArguments,
                        environment);
            case CONTROLLER -> node.startProcess(null, jvmOptions.getDefaultOptions(), serverArguments, environment);
            case STORE ->
                node.startProcess(
                        null,
                        jvmOptions.getDefaultOptions(),
                        List.of(
                                "store",
                                "serve",
                                "--directory=" + directory.getObjectStoreDirectory(),
                                "--bucket=" + layout.bucket(),
                                "--port=" + layout.getAddress(NodeName.STORE).port()),
                        environment);
        };
    }

    private void checkProcessesAlive() throws IOException {
        for (var entry : startedProcesses.entrySet()) {
            if (!entry.getValue().isAlive()) {
                NodeDirectory node = directory.getNode(entry.getKey());
                throw new CommandException("%s exited with code %d. The end of %s:%n%s"
                        .formatted(node.name(), entry.getValue().exitValue(), node.getLogFile(), node.readLogTail()));
            }
        }
    }

    /** A broker is ready when its own metadata, confirmed by the controller, shows the brokers of {@code nodes} active. */
    private boolean isNodeReady(NodeName node, List<NodeName> nodes) {
        if (!PortRange.isPortListening(layout.getAddress(node).port())) {
            return false;
        }
        if (node.kind() == Kind.READER
                && NodeConfig.load(directory.getNode(node).getConfigFile()).bucketMetadata() != null) {
            return acceptsRequests(node);
        }
        if (node.kind() == Kind.READER) {
            return describeCluster(node)
                    .map(cluster -> cluster.readers().stream()
                            .map(reader -> NodeName.nameReader(reader.readerId()))
                            .toList())
                    .filter(readers ->
                            nodes.stream().allMatch(other -> other.kind() != Kind.READER || readers.contains(other)))
                    .isPresent();
        }
        if (node.kind() != Kind.BROKER) {
            return true;
        }
        return describeCluster(node)
                .filter(ClusterDescription::controllerReachable)
                .map(cluster -> cluster.brokers().stream()
                        .filter(broker -> broker.status() == BrokerRegistration.Status.ACTIVE)
                        .map(broker -> NodeName.nameBroker(broker.brokerId()))
                        .toList())
                .filter(activeBrokers ->
                        nodes.stream().allMatch(other -> other.kind() != Kind.BROKER || activeBrokers.contains(other)))
                .isPresent();
    }

    /** A reader without a lease closes the connection. */
    private boolean acceptsRequests(NodeName reader) {
        try {
            var _ = client.sendKafkaRequest(
                    layout.getAddress(reader), new ApiVersionsRequest.Builder().build((short) 0));
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private boolean hasAllLeaders() {
        return describeCluster(NodeName.nameBroker(1))
                .filter(cluster -> cluster.topics().stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .allMatch(partition -> partition.leaderId() >= 0))
                .isPresent();
    }

    private Optional<ClusterDescription> describeCluster(NodeName broker) {
        try {
            return Optional.of(client.sendRequest(layout.getAddress(broker), new OperatorRequest.DescribeCluster()));
        } catch (IOException | RequestException _) {
            return Optional.empty();
        }
    }
}
