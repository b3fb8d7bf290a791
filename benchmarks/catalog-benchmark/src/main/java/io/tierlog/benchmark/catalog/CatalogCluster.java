package io.tierlog.benchmark.catalog;

import io.tierlog.cli.cluster.ClusterDirectory;
import io.tierlog.cli.cluster.ClusterLayout;
import io.tierlog.cli.cluster.ClusterStarter;
import io.tierlog.cli.cluster.ClusterStopper;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.cli.cluster.NodeName.Kind;
import io.tierlog.cli.cluster.PortRange;
import io.tierlog.cli.node.JvmOptions;
import io.tierlog.cli.support.Polling;
import io.tierlog.common.Endpoint;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.controller.ControllerProcess;
import io.tierlog.localstore.proxy.FaultProxyClient;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.server.operator.ClusterDescription;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import java.io.Closeable;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.utils.Utils;

/** A local cluster with three controllers in a temporary directory. Its nodes end with this JVM at the latest. */
final class CatalogCluster implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final Duration STORE_LATENCY = Duration.ofMillis(30);

    private final PortRange ports = PortRange.reserveRange();
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Map<String, String> environment = new HashMap<>(System.getenv());
    private final ClusterDirectory directory;
    private final ClusterLayout layout;
    private final Closeable watchdog;
    private final OperatorClient client;

    CatalogCluster(Path parentDirectory, int brokerCount) throws IOException, InterruptedException {
        directory = new ClusterDirectory(Files.createTempDirectory(parentDirectory, "tierlog-catalog-"));
        layout = new ClusterLayout(brokerCount, 3, ports.getBasePort(), null, ClusterLayout.LOCAL_BUCKET, List.of());
        // The scrubber would report the segments that exist only as entries, and its GETs would count as a look-up's.
        directory.configureCluster(
                layout, Map.of("shard.count", "1", "scrub.bytes.per.second", "0", "local.capacity.bytes", "268435456"));
        environment.putIfAbsent(JvmOptions.BROKER_MEMORY_VARIABLE, "1024");
        watchdog = ClusterStopper.killClusterAfterExit(directory);
        client = new OperatorClient(layout.getAddress(NodeName.nameBroker(1)).toString(), Map.of());
    }

    Path getBucketDirectory() {
        return directory.getObjectStoreDirectory().resolve(layout.bucket());
    }

    String getBootstrapServers() {
        return layout.getBootstrapServers();
    }

    /** Returns a client of broker 1. */
    OperatorClient getClient() {
        return client;
    }

    FaultProxyClient createProxyClient() {
        return new FaultProxyClient(layout.getStoreEndpoint());
    }

    List<NodeName> listNodes(Kind kind) {
        return layout.listNodes(kind);
    }

    /** Installs {@code image} as a restore does, starts all nodes, and waits until every replica is in its ISR. */
    void startFromImage(MetadataImage image) throws IOException, InterruptedException {
        startControllers(image);
        startNodes(listNodes(Kind.BROKER));
        waitUntil(
                "every replica is in sync",
                () -> describeCluster().topics().stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .allMatch(partition ->
                                partition.isr().size() == partition.replicas().size()));
    }

    ClusterStarter launchNodes(List<NodeName> nodes) throws IOException, InterruptedException {
        ClusterStarter starter = new ClusterStarter(directory, environment, System.err::println);
        starter.launchNodes(nodes);
        return starter;
    }

    /** Starts the stopped ones of {@code nodes}, and waits until each answers {@code /ready}. */
    void startNodes(List<NodeName> nodes) throws IOException, InterruptedException {
        launchNodes(nodes);
        for (NodeName node : nodes) {
            waitUntil(node + " is ready", () -> isReady(node));
        }
    }

    ClusterStopper createStopper() throws IOException {
        return new ClusterStopper(directory, System.err::println);
    }

    /** Returns a description that the active controller has confirmed. */
    ClusterDescription describeCluster() throws IOException, InterruptedException {
        List<ClusterDescription> descriptions = new ArrayList<>();
        waitUntil("the controller confirms the metadata", () -> {
            descriptions.add(client.sendRequest(new OperatorRequest.DescribeCluster()));
            return descriptions.getLast().controllerReachable();
        });
        return descriptions.getLast();
    }

    NodeName findActiveController() throws IOException, InterruptedException {
        List<NodeName> activeControllers = new ArrayList<>();
        waitUntil("a controller is active", () -> {
            for (NodeName controller : listNodes(Kind.CONTROLLER)) {
                if (directory.getNode(controller).isRunning() && readMetric(controller, "controller_active") == 1) {
                    activeControllers.add(controller);
                }
            }
            return !activeControllers.isEmpty();
        });
        return activeControllers.getFirst();
    }

    double readMetric(NodeName node, String name) throws IOException, InterruptedException {
        String prefix = "tierlog_" + name + " ";
        return sendGet(node, "/metrics")
                .body()
                .lines()
                .filter(line -> line.startsWith(prefix))
                .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
                .findFirst()
                .orElseThrow(() -> new IOException("%s has no metric name=%s".formatted(node, name)));
    }

    double sumMetric(Kind kind, String name) throws IOException, InterruptedException {
        double sum = 0;
        for (NodeName node : listNodes(kind)) {
            sum += readMetric(node, name);
        }
        return sum;
    }

    /** Returns the heap that {@code node} uses after a full collection. */
    double measureLiveHeapBytes(NodeName node) throws IOException, InterruptedException {
        String program = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        long pid = getProcess(node).pid();
        if (new ProcessBuilder(program, Long.toString(pid), "GC.run")
                        .redirectOutput(Redirect.DISCARD)
                        .start()
                        .waitFor()
                != 0) {
            throw new IOException("jcmd failed for " + node);
        }
        return readMetric(node, "jvm_heap_used_bytes");
    }

    static void waitUntil(String description, Polling.Condition condition) throws IOException, InterruptedException {
        if (!Polling.waitUntil(TIMEOUT, condition)) {
            throw new IOException("Expected within timeout=%s: %s".formatted(TIMEOUT, description));
        }
    }

    /** Starts the store, and the controllers with {@code image} as their first state. */
    void startControllers(MetadataImage image) throws IOException, InterruptedException {
        List<NodeName> controllers = listNodes(Kind.CONTROLLER);
        for (NodeName controller : controllers) {
            Utils.delete(directory.getNode(controller).getDataDirectory().toFile());
        }
        ControllerProcess.formatFromImage(
                NodeConfig.load(directory.getNode(controllers.getFirst()).getConfigFile()), image);
        launchNodes(List.of(NodeName.STORE)).waitUntilReady(List.of(NodeName.STORE), TIMEOUT);
        createProxyClient().setRules(List.of(FaultRule.addLatency(STORE_LATENCY)));
        startNodes(controllers);
    }

    List<Endpoint> listControllerAddresses() {
        return listNodes(Kind.CONTROLLER).stream().map(layout::getAddress).toList();
    }

    ProcessHandle getProcess(NodeName node) {
        return directory.getNode(node).findProcess().orElseThrow();
    }

    Duration readCpuTime(NodeName node) {
        return getProcess(node).info().totalCpuDuration().orElseThrow();
    }

    @Override
    public void close() throws IOException, InterruptedException {
        try (ports;
                watchdog;
                http) {
            createStopper().killNodes(layout.listNodes());
            Utils.delete(directory.getPath().toFile());
        }
    }

    private boolean isReady(NodeName node) throws IOException, InterruptedException {
        try {
            return sendGet(node, "/ready").statusCode() == 200;
        } catch (IOException e) {
            if (!directory.getNode(node).isRunning()) {
                throw new IOException(
                        "%s has exited:%n%s"
                                .formatted(node, directory.getNode(node).readLogTail()),
                        e);
            }
            return false;
        }
    }

    private HttpResponse<String> sendGet(NodeName node, String path) throws IOException, InterruptedException {
        URI uri = URI.create("http://%s:%d%s"
                .formatted(ClusterLayout.HOST, layout.listPorts(node).getLast(), path));
        return http.send(HttpRequest.newBuilder(uri).timeout(TIMEOUT).build(), HttpResponse.BodyHandlers.ofString());
    }
}
