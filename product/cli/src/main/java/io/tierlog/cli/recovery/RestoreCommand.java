package io.tierlog.cli.recovery;

import io.tierlog.broker.health.ClusterProbe;
import io.tierlog.cli.cluster.LocalRestore;
import io.tierlog.cli.support.BaseCommand;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.controller.restore.ClusterRestorer;
import io.tierlog.controller.restore.RestoreReport;
import io.tierlog.objectstore.ObjectStore;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restore",
        description = {
            "Rebuild the controllers' metadata from the bucket, after every controller has lost its data.",
            "Stop all nodes, run it for one controller with an empty data directory, then start all nodes; the other"
                    + " controllers start empty and join. It is refused while a controller or a broker of the cluster runs. Object deletion stays off"
                    + " until 'tierlog enable-deletion'."
        })
@SuppressWarnings("NullAway.Init")
public final class RestoreCommand extends BaseCommand {
    @Mixin
    RestoreTarget target;

    @Option(
            names = "--dry-run",
            description = "Only read the bucket, and report what a restore would find. Safe while the cluster runs.")
    boolean dryRun;

    @Override
    protected void runCommand() throws IOException, InterruptedException {
        LocalRestore localRestore = target.findLocalCluster();
        if (localRestore != null && !dryRun) {
            localRestore.requireErasedCluster();
        }
        NodeConfig config = target.loadConfig();
        RestoreReport report;
        try (ObjectStore store = target.openStore(config.store())) {
            report = dryRun
                    ? ClusterRestorer.previewRestore(store, target.clusterId)
                    : ClusterRestorer.restoreController(
                            config, store, target.clusterId, localRestore != null ? null : ClusterProbe::probeBroker);
        }
        printResult(report, formatReport(report, config));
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
        report.missingKeys().forEach(key -> lines.add("Warning: %s is missing".formatted(key)));
        if (!report.missingKeys().isEmpty()) {
            lines.add(
                    "Reads and recoveries that need such an object wait for it. Put it back, or use 'tierlog standby promote' instead, which takes its records from the tail objects or skips them");
        }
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
