package io.tierlog.cli.cluster;

import io.tierlog.cli.support.CommandException;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.config.SecurityConfig;
import io.tierlog.controller.ControllerProcess;
import io.tierlog.runtime.security.ClientSettings;
import io.tierlog.runtime.security.PrivateFiles;
import io.tierlog.runtime.system.ParallelCalls;
import io.tierlog.server.operator.OperatorClient;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The directory of a local cluster: its saved layout and one {@link NodeDirectory} per process. */
public final class ClusterDirectory {
    private final Path path;

    /** Creates {@code path} if it does not exist. */
    public ClusterDirectory(Path path) throws IOException {
        // Processes are recognized by this path, so it must not depend on symbolic links or the working directory.
        this.path = Files.createDirectories(path).toRealPath();
    }

    public static boolean containsCluster(Path path) {
        return Files.exists(getLayoutFile(path));
    }

    public Path getPath() {
        return path;
    }

    /** Returns the root of the local store, which holds one plain file per object. */
    public Path getObjectStoreDirectory() {
        return path.resolve("object-store");
    }

    public NodeDirectory getNode(NodeName name) {
        return new NodeDirectory(name, path.resolve(name.toString()));
    }

    /** Returns the Kafka client settings of the built-in super user, from the configuration of the first broker that has one. */
    public Map<String, Object> createClientProperties() throws IOException {
        SecurityConfig security = readLayout().listNodes(NodeName.Kind.BROKER).stream()
                .map(broker -> getNode(broker).getConfigFile())
                .filter(Files::exists)
                .findFirst()
                .map(file -> NodeConfig.load(file).security())
                .orElse(SecurityConfig.DISABLED);
        return new HashMap<>(ClientSettings.createForNode(security));
    }

    /** Returns an operator client that acts as the built-in super user. */
    OperatorClient createOperatorClient(int requestTimeoutMs) throws IOException {
        Map<String, Object> properties = createClientProperties();
        properties.put("request.timeout.ms", requestTimeoutMs);
        return new OperatorClient(readLayout().getBootstrapServers(), properties);
    }

    public ClusterLayout readLayout() throws IOException {
        return ClusterLayout.readFile(getLayoutFile(path));
    }

    /**
     * Saves {@code layout}, and adds {@code settings} to the configuration of every node. Controllers are formatted only
     * if the directory holds no cluster yet: formatting an erased controller would let it vote with an empty log.
     */
    public void configureCluster(ClusterLayout layout, Map<String, String> settings)
            throws IOException, InterruptedException {
        try (Closeable _ = acquireLock()) {
            boolean newCluster = !containsCluster(path);
            List<NodeDirectory> nodes = layout.listNodes().stream()
                    .filter(name -> name.kind() != NodeName.Kind.STORE)
                    .map(this::getNode)
                    .toList();
            for (NodeDirectory node : nodes) {
                if (newCluster && node.hasData()) {
                    throw new CommandException(
                            "%s holds data, but %s is missing. Use an empty directory for a new cluster."
                                    .formatted(node.getDataDirectory(), getLayoutFile(path)));
                }
            }
            for (NodeDirectory node : nodes) {
                if (newCluster || !Files.exists(node.getConfigFile())) {
                    node.updateConfig(inheritSettings(layout, node, nodes));
                }
                // The path is written each time, so that a copy of the cluster directory never uses the original's
                // data.
                Map<String, String> nodeSettings = new HashMap<>(settings);
                nodeSettings.put("data.directory", node.getDataDirectory().toString());
                node.updateConfig(nodeSettings);
            }
            if (newCluster) {
                ParallelCalls.applyToAll(layout.listNodes(NodeName.Kind.CONTROLLER), controller -> {
                    ControllerProcess.format(NodeConfig.load(getNode(controller).getConfigFile()));
                    return controller;
                });
            }
            if (layout.s3Endpoint() == null) {
                // The bucket holds the users' records, and their credentials in the metadata snapshots.
                PrivateFiles.restrictDirectory(Files.createDirectories(getObjectStoreDirectory()));
            }
            NodeDirectory.writeFileAtomically(getLayoutFile(path), layout.encodeJson());
        }
    }

    /** Excludes other processes that start or stop nodes of this cluster. The threads of one JVM must not overlap. */
    Closeable acquireLock() throws IOException {
        FileChannel channel =
                FileChannel.open(path.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            channel.lock();
        } catch (IOException | RuntimeException failure) {
            channel.close();
            throw failure;
        }
        return channel;
    }

    /** A node that is added later, or whose directory was erased, gets the earlier {@code --set} values of a peer. */
    private static Map<String, String> inheritSettings(
            ClusterLayout layout, NodeDirectory node, List<NodeDirectory> peers) throws IOException {
        Map<String, String> settings = new TreeMap<>();
        for (NodeDirectory peer : peers) {
            if (Files.exists(peer.getConfigFile())) {
                peer.readConfig().forEach((key, value) -> settings.put((String) key, (String) value));
                break;
            }
        }
        // Only readers have this setting, and each has its own.
        settings.remove("http.port");
        settings.putAll(layout.createNodeSettings(node.name()));
        return settings;
    }

    private static Path getLayoutFile(Path directory) {
        return directory.resolve("cluster.json");
    }
}
