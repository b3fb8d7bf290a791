package io.tierlog.cli.cluster;

import io.tierlog.cli.support.CommandException;
import io.tierlog.common.Metrics;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.s3.S3Config;
import io.tierlog.objectstore.s3.S3ObjectStore;
import io.tierlog.server.operator.OperatorClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/** What a restore or a promotion needs of a local cluster: a controller's configuration, and the store as its nodes reach it. */
public final class LocalRestore {
    private static final Duration STORE_START_TIMEOUT = Duration.ofMinutes(2);

    private static final int REQUEST_TIMEOUT_MS = 10_000;

    private final ClusterDirectory directory;
    private final ClusterLayout layout;
    private final Consumer<String> messageSink;

    public LocalRestore(Path path, Consumer<String> messageSink) throws IOException {
        if (!ClusterDirectory.containsCluster(path)) {
            throw new CommandException(path + " holds no cluster");
        }
        this.directory = new ClusterDirectory(path);
        this.layout = directory.readLayout();
        this.messageSink = messageSink;
    }

    /** Fails unless every broker and controller is stopped and every controller is erased. */
    public void requireErasedCluster() {
        for (NodeName name : layout.listNodes()) {
            NodeDirectory node = directory.getNode(name);
            if (name.kind() != NodeName.Kind.STORE && name.kind() != NodeName.Kind.READER && node.isRunning()) {
                throw new CommandException(
                        "%s is running; stop all brokers and controllers before a restore".formatted(name));
            }
            if (name.kind() == NodeName.Kind.CONTROLLER && node.hasData()) {
                throw new CommandException(
                        "%s holds data; a restore is for a cluster in which every controller is erased"
                                .formatted(node.getDataDirectory()));
            }
        }
    }

    /** Loads {@code configFile}, or the first controller's configuration if it is null. */
    public NodeConfig loadConfig(@Nullable Path configFile) throws IOException, InterruptedException {
        // This rewrites the configuration of a node whose whole directory was erased.
        directory.configureCluster(layout, Map.of());
        NodeName firstController = layout.listNodes(NodeName.Kind.CONTROLLER).getFirst();
        return NodeConfig.load(
                configFile != null
                        ? configFile
                        : directory.getNode(firstController).getConfigFile());
    }

    /** Starts the local store, if the cluster has one, and returns a client with the nodes' credentials. */
    public ObjectStore openStore(NodeConfig.Store settings) throws IOException, InterruptedException {
        if (layout.s3Endpoint() == null) {
            ClusterStarter starter = new ClusterStarter(directory, System.getenv(), _ -> {});
            if (!directory.getNode(NodeName.STORE).isRunning()) {
                messageSink.accept("Starting the local store; it keeps running for 'tierlog cluster start'.");
            }
            starter.launchNodes(List.of(NodeName.STORE));
            starter.waitUntilReady(List.of(NodeName.STORE), STORE_START_TIMEOUT);
        }
        Map<String, String> environment = ClusterStarter.createNodeEnvironment(layout, System.getenv());
        String accessKeyId = environment.get("AWS_ACCESS_KEY_ID");
        String secretAccessKey = environment.get("AWS_SECRET_ACCESS_KEY");
        String sessionToken = environment.get("AWS_SESSION_TOKEN");
        return new S3ObjectStore(
                new S3Config(
                        settings.withDefaultRegion(environment.get("AWS_REGION")),
                        StaticCredentialsProvider.create(
                                sessionToken == null
                                        ? AwsBasicCredentials.create(accessKeyId, secretAccessKey)
                                        : AwsSessionCredentials.create(accessKeyId, secretAccessKey, sessionToken))),
                new Metrics());
    }

    /** Starts the stopped nodes, and returns a client of the built-in super user when they serve requests. */
    public OperatorClient startNodes(Duration timeout) throws IOException, InterruptedException {
        ClusterStarter starter = new ClusterStarter(directory, System.getenv(), _ -> {});
        starter.launchNodes(layout.listNodes());
        starter.waitUntilReady(
                layout.listNodes().stream()
                        .filter(name -> name.kind() == NodeName.Kind.BROKER)
                        .toList(),
                timeout);
        return directory.createOperatorClient(REQUEST_TIMEOUT_MS);
    }
}
