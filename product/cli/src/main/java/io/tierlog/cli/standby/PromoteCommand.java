package io.tierlog.cli.standby;

import io.tierlog.cli.cluster.LocalRestore;
import io.tierlog.cli.recovery.RestoreTarget;
import io.tierlog.cli.support.BaseCommand;
import io.tierlog.cli.support.CommandException;
import io.tierlog.common.PartitionId;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.controller.ControllerProcess;
import io.tierlog.controller.restore.ClusterRestorer;
import io.tierlog.controller.standby.OldBucket;
import io.tierlog.controller.standby.PartitionSurvey;
import io.tierlog.controller.standby.PromotedImage;
import io.tierlog.controller.standby.PromotionRecord;
import io.tierlog.controller.standby.ReplicaSurvey;
import io.tierlog.controller.standby.SitePromotion;
import io.tierlog.controller.standby.TornTransactions;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.runtime.security.ClientSettings;
import io.tierlog.server.operator.ClusterDescription.PartitionEntry;
import io.tierlog.server.operator.OperatorClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "promote",
        description = {
            "Take over from a replica of the bucket: fence the old site, restore the metadata, and recover every partition.",
            "Run it for one stopped controller with an empty data directory, whose store is the replica. With --config, start all"
                    + " nodes when it says so. What has not arrived in the replica is lost. After an interruption, run it again."
        })
@SuppressWarnings("NullAway.Init")
final class PromoteCommand extends BaseCommand {
    @Mixin
    RestoreTarget target;

    @Option(
            names = "--bootstrap-server",
            paramLabel = "HOST:PORT[,...]",
            description = "With --config: brokers of this site.")
    @Nullable
    String bootstrapServers;

    @Option(
            names = "--dry-run",
            description = "Only read the replica, and report what a promotion would keep and lose.")
    boolean dryRun;

    @Option(
            names = "--old-store",
            paramLabel = "KEY=VALUE",
            description =
                    "A store.* setting of the old bucket, if this site reaches it differently than the old site does.")
    Map<String, String> oldStoreSettings = new TreeMap<>();

    @Option(names = "--no-fence", description = "Do not contact the old bucket, as in a rehearsal on a copy.")
    boolean skipsFence;

    @Option(
            names = "--replication-stopped",
            description =
                    "Confirm that no deletion can reach the replica any more, so that no segment is copied for protection.")
    boolean isReplicationStopped;

    @Option(
            names = "--wait-seconds",
            paramLabel = "N",
            description = "How long to wait for objects that are still arriving. Default: ${DEFAULT-VALUE}.")
    int waitSeconds = 60;

    @Option(
            names = "--timeout-seconds",
            paramLabel = "N",
            description = "How long to wait for the nodes and the recovery. Default: ${DEFAULT-VALUE}.")
    int timeoutSeconds = 1800;

    record Preview(
            UUID clusterId,
            SortedMap<String, String> oldLocation,
            long copiedBytes,
            List<PartitionSurvey> partitions,
            List<UUID> unknownTopicIds) {}

    /** Why the old site is not fenced, or null. */
    private @Nullable String fenceFailure;

    @Override
    protected void runCommand() throws IOException, InterruptedException {
        checkUsage(
                waitSeconds >= 0 && timeoutSeconds > 0,
                "--wait-seconds must be at least 0, and --timeout-seconds at least 1");
        oldStoreSettings
                .keySet()
                .forEach(key -> checkUsage(
                        key.matches("store\\.(bucket|endpoint|region|api|sse|ca\\.file)"),
                        "--old-store takes only store.* settings, but has " + key));
        LocalRestore localCluster = target.findLocalCluster();
        NodeConfig config = target.loadConfig();
        checkUsage(
                dryRun || localCluster != null || bootstrapServers != null,
                "--config needs --bootstrap-server, with brokers of this site");
        try (ObjectStore store = target.openStore(config.store())) {
            UUID clusterId = target.selectCluster(store);
            if (dryRun) {
                previewPromotion(store, clusterId);
                return;
            }
            PromotionRecord promotion = ControllerProcess.hasMetadataLog(config)
                    ? resumePromotion(config, store, clusterId)
                    : startPromotion(config, store, clusterId, localCluster);
            Map<PartitionId, PartitionEntry> entries = new PromotedPartitions(
                            startNodes(config, localCluster), promotion, this::printMessage)
                    .recoverPartitions(Duration.ofSeconds(timeoutSeconds));
            printMessage("Every partition accepts writes. Searching for torn transactions");
            TornTransactions transactions = TornTransactions.scanTopics(store, promotion);
            transactions.scanCoordinatorLogs(() -> new CoordinatorLogScan(transactions));
            PromotionReport report = createReport(promotion, entries, transactions.listProducers());
            printResult(report, report.formatText());
        }
    }

    private void previewPromotion(ObjectStore store, UUID clusterId) throws IOException, InterruptedException {
        ReplicaSurvey survey = ReplicaSurvey.surveyReplica(store, clusterId);
        Preview preview = new Preview(
                clusterId,
                applyOldStoreSettings(OldBucket.readLocation(store, survey.getImage())),
                new PromotedImage(survey, !isReplicationStopped).countCopiedBytes(),
                survey.getPartitions(),
                List.copyOf(survey.getUnknownTopicIds()));
        printResult(preview, """
                %s
                Nothing was changed. A promotion would also lose whatever the old site has accepted from the offsets under KEPT BELOW on.
                It would %s, and copy up to %,d bytes of segments.""".formatted(
                        LossReport.formatText(preview.partitions()),
                        skipsFence || preview.oldLocation().isEmpty()
                                ? "not fence the old site"
                                : "try to fence the old site at " + preview.oldLocation(),
                        preview.copiedBytes()));
    }

    private PromotionRecord startPromotion(
            NodeConfig config, ObjectStore store, UUID clusterId, @Nullable LocalRestore localCluster)
            throws IOException, InterruptedException {
        if (localCluster != null) {
            localCluster.requireErasedCluster();
        }
        long startNanos = System.nanoTime();
        printMessage("Surveying the replica");
        SitePromotion promotion = new SitePromotion(store, clusterId, this::printMessage);
        MetadataImage image = promotion.getSurvey().getImage();
        printMessage("Checking that no controller uses the replica");
        ClusterRestorer.requireStoppedControllers(config, store, clusterId);
        SortedMap<String, String> oldLocation = applyOldStoreSettings(OldBucket.readLocation(store, image));
        Duration waitTime = Duration.ofSeconds(waitSeconds);
        try (ObjectStore oldStore = fenceOldSite(store, clusterId, image.generation(), oldLocation)) {
            printMessage("Waiting for objects that are still arriving");
            if (oldStore != null) {
                promotion.awaitCompleteReplica(oldStore, waitTime);
            } else {
                promotion.awaitQuietReplica(waitTime.minusNanos(System.nanoTime() - startNanos));
            }
        }
        SitePromotion.Result result = promotion.restoreImage(oldLocation, isReplicationStopped);
        ClusterRestorer.formatController(config, result.image(), "Promote");
        PromotionRecord record = result.record();
        printMessage("Restored generation %d into controller %d".formatted(record.generation(), config.nodeId()));
        return record;
    }

    private PromotionRecord resumePromotion(NodeConfig config, ObjectStore store, UUID clusterId)
            throws IOException, InterruptedException {
        PromotionRecord promotion = PromotionRecord.findLatest(store, clusterId)
                .orElseThrow(() -> new CommandException(
                        "data.directory=%s holds a metadata log, and no promotion has begun in this bucket. A promotion needs an empty controller"
                                .formatted(config.dataDirectory())));
        printMessage("Continuing the promotion of generation " + promotion.generation());
        SortedMap<String, String> oldLocation = applyOldStoreSettings(promotion.oldLocation());
        try (ObjectStore _ = fenceOldSite(store, clusterId, promotion.sourceGeneration(), oldLocation)) {
            return promotion;
        }
    }

    /** Returns a client of the fenced bucket, or sets {@link #fenceFailure} and returns null. */
    private @Nullable ObjectStore fenceOldSite(
            ObjectStore store, UUID clusterId, int generation, SortedMap<String, String> location)
            throws IOException, InterruptedException {
        if (skipsFence || location.isEmpty()) {
            fenceFailure = skipsFence
                    ? "--no-fence was given"
                    : "the replica does not say where the old bucket is; give its settings with --old-store";
            return null;
        }
        printMessage("Fencing the old site at " + location);
        ObjectStore oldStore = target.openStore(NodeConfig.Store.parse(location));
        try {
            OldBucket.fenceSite(oldStore, store, clusterId, generation);
            printMessage("The old site is fenced");
            return oldStore;
        } catch (IOException failure) {
            oldStore.close();
            fenceFailure = "its bucket %s cannot be used: %s".formatted(location, failure.getMessage());
            printMessage("Warning: the old site is not fenced, because " + fenceFailure);
            return null;
        }
    }

    private SortedMap<String, String> applyOldStoreSettings(SortedMap<String, String> location) {
        SortedMap<String, String> settings = new TreeMap<>(location);
        settings.putAll(oldStoreSettings);
        return settings;
    }

    private OperatorClient startNodes(NodeConfig config, @Nullable LocalRestore localCluster)
            throws IOException, InterruptedException {
        if (localCluster != null) {
            printMessage("Starting the nodes");
            return localCluster.startNodes(Duration.ofSeconds(timeoutSeconds));
        }
        printMessage("Start all nodes of this site now, the others with empty data directories");
        return new OperatorClient(
                Objects.requireNonNull(bootstrapServers), ClientSettings.createForNode(config.security()));
    }

    private PromotionReport createReport(
            PromotionRecord promotion,
            Map<PartitionId, PartitionEntry> entries,
            List<TornTransactions.Producer> tornTransactions) {
        return new PromotionReport(
                promotion.clusterId(),
                promotion.generation(),
                fenceFailure == null,
                fenceFailure,
                promotion.complete(),
                promotion.lossless(),
                promotion.lossTimeMs(),
                promotion.partitions().stream()
                        .map(planned -> {
                            PartitionEntry entry = entries.get(planned.partitionId());
                            return entry == null ? planned : PromotionReport.applyGaps(planned, entry.gaps());
                        })
                        .toList(),
                promotion.unknownTopicIds(),
                tornTransactions);
    }
}
