package io.tierlog.cli.cluster;

import io.tierlog.cli.cluster.NodeName.Kind;
import io.tierlog.cli.support.BaseCommand;
import io.tierlog.cli.support.CommandException;
import io.tierlog.cli.support.FailureMessages;
import io.tierlog.common.Metrics;
import io.tierlog.common.config.ConfigException;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.config.TypedInput;
import io.tierlog.objectstore.BucketCheck;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.s3.S3Config;
import io.tierlog.objectstore.s3.S3ObjectStore;
import io.tierlog.runtime.security.NodeSecurity;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;

@Command(
        name = "start",
        description = {
            "Start a local cluster on loopback, and return when it serves requests.",
            "On an existing directory, start the stopped nodes with their saved settings."
        })
@SuppressWarnings("NullAway.Init")
final class ClusterStartCommand extends BaseCommand {
    /** Settings that {@code --set} cannot change, because they differ by node or follow from other options. */
    private static final List<String> RESERVED_SETTINGS = List.of(
            "role", "node.id", "data.directory", "controllers", "listen.address", "replication.port", "http.port");

    @Option(
            names = "--directory",
            required = true,
            paramLabel = "DIR",
            description = "Holds each node's settings, log and data.")
    Path path;

    @Option(
            names = "--brokers",
            paramLabel = "N",
            description = "Default: 3. A larger number adds brokers to an existing cluster.")
    @Nullable
    Integer brokerCount;

    @Option(
            names = "--readers",
            paramLabel = "N",
            description =
                    "Read-only nodes that serve the bucket. Default: 0. A larger number adds readers to an existing cluster.")
    @Nullable
    Integer readerCount;

    @Option(names = "--controllers", paramLabel = "N", description = "Default: 3.")
    @Nullable
    Integer controllerCount;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "Broker N listens on PORT + N - 1; all ports are below PORT + 200. Default: 9092.")
    @Nullable
    Integer basePort;

    @Option(
            names = "--s3-endpoint",
            paramLabel = "URL",
            description =
                    "Use this S3 service instead of a local store in DIR/object-store, with AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION.")
    @Nullable
    URI s3Endpoint;

    @Option(names = "--s3-bucket", paramLabel = "NAME", description = "An existing bucket at --s3-endpoint.")
    @Nullable
    String s3Bucket;

    @Option(
            names = "--broker-cpus",
            split = ",",
            paramLabel = "CPUS",
            description = "Pin each broker, for example 0-1,2-3,4-5. Applies to later starts too.")
    @Nullable
    List<String> brokerCpus;

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description = "Add a setting to every node.properties. A running node reads it at its next start.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--node",
            paramLabel = "NAME",
            converter = NodeName.Converter.class,
            description = "Start only broker-N, controller-N, reader-N or store.")
    @Nullable
    NodeName node;

    @Option(
            names = "--timeout-seconds",
            paramLabel = "N",
            description = "How long to wait for the nodes. Default: ${DEFAULT-VALUE}.")
    int timeoutSeconds = 120;

    record Result(String bootstrapServers, String readerServers, String directory, URI storeEndpoint, String bucket) {}

    @Override
    protected void runCommand() throws IOException, InterruptedException {
        boolean newCluster = !ClusterDirectory.containsCluster(path);
        ClusterLayout layout = resolveLayout(newCluster ? null : new ClusterDirectory(path).readLayout());
        // A node has another working directory.
        settings.replaceAll((key, value) -> key.endsWith(".file") && !value.isBlank()
                ? TypedInput.parsePath(value.strip()).toAbsolutePath().toString()
                : value);
        checkSettings(layout, newCluster);
        if (newCluster) {
            checkNewCluster(layout);
        }
        checkUsage(
                node == null || layout.listNodes().contains(node),
                "--node " + node + " is not one of " + layout.listNodes());
        ClusterDirectory directory = new ClusterDirectory(path);
        directory.configureCluster(layout, settings);
        if (node == null
                && layout.listNodes(Kind.CONTROLLER).stream()
                        .noneMatch(name -> directory.getNode(name).hasData())) {
            throw new CommandException(
                    "The data of every controller is erased. 'tierlog restore --directory %s' rebuilds it from the bucket."
                            .formatted(path));
        }
        startNodes(directory, node == null ? layout.listNodes() : List.of(node), newCluster);
        printResult(
                new Result(
                        layout.getBootstrapServers(),
                        layout.getReaderServers(),
                        directory.getPath().toString(),
                        layout.getStoreEndpoint(),
                        layout.bucket()),
                "%s is running in %s%nBootstrap servers: %s%n%sObject store:      %s (bucket %s)"
                        .formatted(
                                node == null ? "The cluster" : node,
                                directory.getPath(),
                                layout.getBootstrapServers(),
                                layout.readerCount() == 0
                                        ? ""
                                        : "Readers:           %s%n".formatted(layout.getReaderServers()),
                                layout.getStoreEndpoint(),
                                layout.bucket()));
    }

    private void startNodes(ClusterDirectory directory, List<NodeName> nodes, boolean newCluster)
            throws IOException, InterruptedException {
        ClusterStarter starter = new ClusterStarter(directory, System.getenv(), this::printMessage);
        try {
            starter.launchNodes(nodes);
            starter.waitUntilReady(nodes, Duration.ofSeconds(timeoutSeconds));
        } catch (IOException | RuntimeException failure) {
            // The other nodes of an existing cluster keep running, since they may be serving clients.
            if (newCluster) {
                new ClusterStopper(directory, this::printMessage).killNodes(nodes);
            }
            throw failure;
        }
    }

    private ClusterLayout resolveLayout(@Nullable ClusterLayout saved) {
        checkUsage((s3Endpoint == null) == (s3Bucket == null), "--s3-endpoint and --s3-bucket must be given together");
        ClusterLayout defaults =
                saved != null ? saved : new ClusterLayout(3, 3, 9092, null, ClusterLayout.LOCAL_BUCKET, List.of());
        ClusterLayout layout;
        try {
            layout = new ClusterLayout(
                    Objects.requireNonNullElse(brokerCount, defaults.brokerCount()),
                    Objects.requireNonNullElse(controllerCount, defaults.controllerCount()),
                    Objects.requireNonNullElse(basePort, defaults.basePort()),
                    s3Endpoint != null ? s3Endpoint : defaults.s3Endpoint(),
                    Objects.requireNonNullElse(s3Bucket, defaults.bucket()),
                    Objects.requireNonNullElse(brokerCpus, defaults.brokerCpus()),
                    Objects.requireNonNullElse(readerCount, defaults.readerCount()));
        } catch (IllegalArgumentException invalid) {
            throw createUsageError(FailureMessages.describeFailure(invalid));
        }
        if (saved != null) {
            checkUsage(
                    layout.brokerCount() >= saved.brokerCount(),
                    "--brokers cannot be below the saved value " + saved.brokerCount());
            checkUsage(
                    layout.readerCount() >= saved.readerCount(),
                    "--readers cannot be below the saved value " + saved.readerCount());
            checkUnchanged("--controllers", saved.controllerCount(), layout.controllerCount());
            checkUnchanged("--base-port", saved.basePort(), layout.basePort());
            checkUnchanged("--s3-endpoint", saved.getStoreEndpoint(), layout.getStoreEndpoint());
            checkUnchanged("--s3-bucket", saved.bucket(), layout.bucket());
        }
        return layout;
    }

    private void checkUnchanged(String option, Object savedValue, Object value) {
        checkUsage(
                savedValue.equals(value),
                "%s is %s, but the cluster in %s was created with %s".formatted(option, value, path, savedValue));
    }

    private void checkSettings(ClusterLayout layout, boolean newCluster) throws IOException {
        settings.keySet()
                .forEach(key -> checkUsage(
                        !RESERVED_SETTINGS.contains(key),
                        "--set cannot change " + key + ", which the launcher assigns"));
        Map<String, String> nodeSettings = layout.createNodeSettings(NodeName.nameBroker(1));
        nodeSettings.put("data.directory", path.toString());
        NodeDirectory savedNode = newCluster ? null : new ClusterDirectory(path).getNode(NodeName.nameBroker(1));
        if (savedNode != null && Files.exists(savedNode.getConfigFile())) {
            // Some settings are valid only together with saved ones.
            savedNode.readConfig().forEach((key, value) -> nodeSettings.putIfAbsent((String) key, (String) value));
        }
        nodeSettings.putAll(settings);
        try {
            NodeSecurity.load(NodeConfig.parse(nodeSettings).security());
        } catch (ConfigException invalid) {
            throw createUsageError(FailureMessages.describeFailure(invalid));
        }
    }

    /** Fails before anything is saved, so that the command can be repeated with other options. */
    private void checkNewCluster(ClusterLayout layout) throws IOException, InterruptedException {
        if (node != null) {
            throw new CommandException(path + " holds no cluster; create one without --node");
        }
        ClusterStarter.checkPortsFree(layout, layout.listNodes());
        String region =
                ClusterStarter.createNodeEnvironment(layout, System.getenv()).get("AWS_REGION");
        if (layout.s3Endpoint() == null) {
            return;
        }
        Map<String, String> storeSettings = new HashMap<>(settings);
        storeSettings.put("store.bucket", layout.bucket());
        storeSettings.put("store.endpoint", layout.s3Endpoint().toString());
        S3Config config = new S3Config(
                NodeConfig.Store.parse(storeSettings).withDefaultRegion(region),
                EnvironmentVariableCredentialsProvider.create());
        try (ObjectStore store = new S3ObjectStore(config, new Metrics())) {
            List<BucketCheck.Problem> problems = BucketCheck.findProblems(
                    store, "launcher-" + layout.basePort(), NodeConfig.parseRemoteAckDefault(settings));
            problems.forEach(problem -> printMessage("Bucket check: " + problem.message()));
            if (problems.stream().anyMatch(problem -> problem.severity() != BucketCheck.Severity.WARNING)) {
                throw new CommandException(
                        "The bucket %s at %s is not usable".formatted(layout.bucket(), layout.s3Endpoint()));
            }
        }
    }
}
