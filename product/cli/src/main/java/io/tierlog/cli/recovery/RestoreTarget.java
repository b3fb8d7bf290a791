package io.tierlog.cli.recovery;

import io.tierlog.cli.cluster.ClusterDirectory;
import io.tierlog.cli.cluster.LocalRestore;
import io.tierlog.cli.support.CommandException;
import io.tierlog.common.Metrics;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.controller.bucket.MetadataBucket;
import io.tierlog.controller.restore.ClusterRestorer;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.s3.S3ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that name a controller, and through its configuration the bucket. */
@SuppressWarnings("NullAway.Init")
public final class RestoreTarget {
    @Spec(Spec.Target.MIXEE)
    CommandSpec commandSpec;

    @Option(names = "--config", paramLabel = "FILE", description = "The properties file of one controller.")
    @Nullable
    Path configFile;

    @Option(
            names = "--directory",
            paramLabel = "DIR",
            description =
                    "In place of --config: the directory of a 'cluster start'. Starts its local store if necessary.")
    @Nullable
    Path clusterPath;

    @Option(names = "--cluster-id", paramLabel = "UUID", description = "The cluster, if the bucket holds several.")
    @Nullable
    UUID clusterId;

    /** Returns the local cluster that the options name, or null. */
    public @Nullable LocalRestore findLocalCluster() throws IOException {
        if (configFile != null && clusterPath != null) {
            throw new ParameterException(
                    commandSpec.commandLine(), "--config and --directory cannot be given together");
        }
        Path localPath = clusterPath != null ? clusterPath : findEnclosingCluster();
        return localPath == null
                ? null
                : new LocalRestore(localPath, commandSpec.commandLine().getErr()::println);
    }

    /** Like {@link #loadConfig}, for a command that needs only the bucket, and so accepts every role. */
    public NodeConfig loadNodeConfig() throws IOException, InterruptedException {
        LocalRestore localCluster = findLocalCluster();
        return localCluster != null
                ? localCluster.loadConfig(configFile)
                : NodeConfig.load(configFile, System.getenv());
    }

    public NodeConfig loadConfig() throws IOException, InterruptedException {
        NodeConfig config = loadNodeConfig();
        if (config.role() != NodeConfig.Role.CONTROLLER) {
            throw new CommandException(commandSpec.name() + " needs a configuration with role=controller");
        }
        return config;
    }

    /** Returns a client of the bucket {@code settings}, with the credentials of the nodes. */
    public ObjectStore openStore(NodeConfig.Store settings) throws IOException, InterruptedException {
        LocalRestore localCluster = findLocalCluster();
        return localCluster != null ? localCluster.openStore(settings) : S3ObjectStore.create(settings, new Metrics());
    }

    /** Returns {@code --cluster-id}, or the only cluster in the bucket. */
    public UUID selectCluster(ObjectStore store) throws IOException, InterruptedException {
        return ClusterRestorer.selectCluster(new MetadataBucket(store), clusterId);
    }

    /** Returns the directory of the local cluster to which {@code --config} belongs, or null. */
    private @Nullable Path findEnclosingCluster() {
        Path path = configFile == null
                ? null
                : configFile.toAbsolutePath().resolve("../..").normalize();
        return path != null && ClusterDirectory.containsCluster(path) ? path : null;
    }
}
