package io.tierlog.cli.recovery;

import io.tierlog.broker.health.ClusterProbe;
import io.tierlog.cli.cluster.ClusterDirectory;
import io.tierlog.cli.cluster.LocalRestore;
import io.tierlog.cli.support.BaseCommand;
import io.tierlog.cli.support.CommandException;
import io.tierlog.common.Metrics;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.controller.restore.ClusterRestorer;
import io.tierlog.controller.restore.RestoreReport;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.s3.S3ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "restore",
        description = {
            "Rebuild the controllers' metadata from the bucket, after every controller has lost its data.",
            "Stop all nodes, run it for one controller with an empty data directory, then start all nodes; the other"
                    + " controllers start empty and join. It is refused while a controller or a broker of the cluster runs. Object deletion stays off"
                    + " until 'tierlog enable-deletion'."
        })
public final class RestoreCommand extends BaseCommand {
    @Option(names = "--config", paramLabel = "FILE", description = "The properties file of the controller to restore.")
    @Nullable
    Path configFile;

    @Option(
            names = "--directory",
            paramLabel = "DIR",
            description =
                    "In place of --config: the directory of a 'cluster start'. Starts its local store if necessary.")
    @Nullable
    Path clusterPath;

    @Option(
            names = "--cluster-id",
            paramLabel = "UUID",
            description = "The cluster to restore, if the bucket holds several.")
    @Nullable
    UUID clusterId;

    @Option(
            names = "--dry-run",
            description = "Only read the bucket, and report what a restore would find. Safe while the cluster runs.")
    boolean dryRun;

    @Override
    protected void runCommand() throws IOException, InterruptedException {
        checkUsage(configFile == null || clusterPath == null, "--config and --directory cannot be given together");
        Path localPath = clusterPath != null ? clusterPath : findEnclosingCluster();
        LocalRestore localRestore = localPath == null ? null : new LocalRestore(localPath, this::printMessage);
        if (localRestore != null && !dryRun) {
            localRestore.requireErasedCluster();
        }
        NodeConfig config = localRestore != null
                ? localRestore.loadConfig(configFile)
                : NodeConfig.load(configFile, System.getenv());
        if (config.role() != NodeConfig.Role.CONTROLLER) {
            throw new CommandException("restore needs a configuration with role=controller");
        }
        RestoreReport report;
        try (ObjectStore store =
                localRestore != null ? localRestore.openStore(config) : S3ObjectStore.create(config, new Metrics())) {
            report = dryRun
                    ? ClusterRestorer.previewRestore(store, clusterId)
                    : ClusterRestorer.restoreController(
                            config, store, clusterId, localRestore != null ? null : ClusterProbe::probeBroker);
        }
        printResult(report, formatReport(report, config));
    }

    /** Returns the directory of the local cluster to which {@code --config} belongs, or null. */
    private @Nullable Path findEnclosingCluster() {
        Path path = configFile == null
                ? null
                : configFile.toAbsolutePath().resolve("../..").normalize();
        return path != null && ClusterDirectory.containsCluster(path) ? path : null;
    }

    private String formatReport(RestoreReport report, NodeConfig config) {
        List<String> lines = new ArrayList<>();
        lines.add("%s cluster %s as generation %d into controller %d"
                .formatted(
                        dryRun ? "Nothing was changed. A restore would restore" : "Restored",
                        report.clusterId(),
                        report.generation(),
                        config.nodeId()));
        lines.add("%d topics with %d partitions, from the snapshot of %s and %d later segments"
                .formatted(
                        report.topicCount(),
                        report.partitionCount(),
                        Instant.ofEpochMilli(report.snapshotTimeMs()),
                        report.adoptedSegmentCount()));
        report.damageByKey().forEach((key, reason) -> lines.add("Warning: %s is damaged: %s".formatted(key, reason)));
        if (report.unreachableSegmentCount() > 0) {
            lines.add(
                    "Warning: %d segments are at or above a missing or unreadable one. They are kept, and join the history unless a replica uploads their offsets again"
                            .formatted(report.unreachableSegmentCount()));
        }
        if (report.foreignObjectCount() > 0) {
            lines.add("Warning: %d segments belong to partitions that the snapshot lacks"
                    .formatted(report.foreignObjectCount()));
        }
        if (dryRun) {
            return String.join("\n", lines);
        }
        lines.add("""
                Next:
                1. Start this controller, the other controllers with empty data directories, and the brokers.
                2. Run 'tierlog status'. A partition without a surviving replica is read-only until 'tierlog partition recover'.
                3. Run 'tierlog verify', then 'tierlog enable-deletion'.""");
        return String.join("\n", lines);
    }
}
