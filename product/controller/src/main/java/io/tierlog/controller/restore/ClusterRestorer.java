package io.tierlog.controller.restore;

import io.tierlog.common.PartitionId;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Network;
import io.tierlog.controller.ControllerProcess;
import io.tierlog.controller.bucket.MetadataBucket;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.access.AuditAction;
import io.tierlog.metadata.access.Requester;
import io.tierlog.metadata.decision.Restoration;
import io.tierlog.objectstore.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Rebuilds the metadata of a cluster from its bucket alone. Blocking. It writes nothing but a probe and the generation claim. */
public final class ClusterRestorer {
    /** The first image of the new generation, and how it came about. */
    public record Result(MetadataImage image, RestoreReport report) {}

    /** Returns whether the process at the address of a broker serves a cluster. */
    public interface BrokerProbe {
        CompletableFuture<Boolean> probeBroker(
                Network network, EventLoop loop, BrokerRegistration broker, UUID clusterId);
    }

    private ClusterRestorer() {}

    /**
     * Makes the unused data directory of the controller {@code config} the only member of the restored quorum. The other
     * controllers start with empty directories and join it. It is refused while the cluster is running.
     *
     * @param brokerProbe null if the caller knows that no broker runs
     */
    public static RestoreReport restoreController(
            NodeConfig config, ObjectStore store, @Nullable UUID clusterId, @Nullable BrokerProbe brokerProbe)
            throws IOException, InterruptedException {
        ControllerProcess.requireUnusedDirectory(config);
        UUID selectedId = selectCluster(new MetadataBucket(store), clusterId);
        requireStoppedControllers(config, store, selectedId);
        if (brokerProbe != null) {
            RunningClusterCheck.requireStoppedBrokers(
                    config, MetadataLoader.loadImage(store, selectedId, new TreeMap<>()), brokerProbe);
        }
        Result result = restoreImage(store, selectedId);
        formatController(config, result.image(), "Restore");
        return result.report();
    }

    /** Fails if a controller in {@code config} runs, or any that uses {@code store}. It takes 8 s. */
    public static void requireStoppedControllers(NodeConfig config, ObjectStore store, UUID clusterId)
            throws IOException, InterruptedException {
        RunningClusterCheck.requireStoppedControllers(config, clusterId);
        RunningClusterCheck.requireUnansweredProbe(store, clusterId);
    }

    /** Formats the controller {@code config} with the first image of a generation, and an audit event of {@code operation}. */
    public static void formatController(NodeConfig config, MetadataImage image, String operation) throws IOException {
        AuditAction action = new AuditAction(
                Requester.createForNode(config.advertisedHost()),
                operation,
                "cluster",
                false,
                "snapshotGeneration="
                        + Objects.requireNonNull(image.restoreState()).generation(),
                "generation=" + image.generation());
        ControllerProcess.formatFromImage(
                config,
                image.applyEntry(
                        image.position(),
                        List.of(new MetadataRecord.ActionAudited(System.currentTimeMillis(), action))));
    }

    /**
     * Claims the next generation, which halts the controllers of earlier ones, and builds its first image.
     *
     * @param clusterId null selects the only cluster in the bucket
     */
    public static Result restoreImage(ObjectStore store, @Nullable UUID clusterId)
            throws IOException, InterruptedException {
        MetadataBucket bucket = new MetadataBucket(store);

        UUID selectedId = selectCluster(bucket, clusterId);
        // A claim cannot be undone, so snapshots that cannot be used must be noticed before it.
        MetadataLoader.loadImage(store, selectedId, new TreeMap<>());
        return buildImage(store, selectedId, RetryingStore.retryCall(() -> bucket.claimGeneration(selectedId)));
    }

    /** Returns what a restore would find now. It only reads, so the cluster may be running. */
    public static RestoreReport previewRestore(ObjectStore store, @Nullable UUID clusterId)
            throws IOException, InterruptedException {
        MetadataBucket bucket = new MetadataBucket(store);
        UUID selectedId = selectCluster(bucket, clusterId);
        int generation =
                RetryingStore.retryCall(() -> bucket.listCluster(selectedId)).generation() + 1;
        return buildImage(store, selectedId, generation).report();
    }

    private static Result buildImage(ObjectStore store, UUID clusterId, int generation)
            throws IOException, InterruptedException {
        SortedMap<String, String> damageByKey = new TreeMap<>();
        MetadataImage snapshot = MetadataLoader.loadImage(store, clusterId, damageByKey);
        SegmentSearch search = new SegmentSearch(store, snapshot);
        SegmentSearch.Findings findings = search.findSegments();
        damageByKey.putAll(findings.damageByKey());
        if (!findings.missingKeys().isEmpty()) {
            // Beside a preview, the cluster may have replaced and deleted them meanwhile.
            findings.missingKeys()
                    .retainAll(SegmentSearch.listCommittedKeys(
                            MetadataLoader.loadImage(store, clusterId, new TreeMap<>())));
        }
        MetadataImage image =
                Restoration.createFirstImage(snapshot, generation, findings.segments(), search::isDamaged);
        return new Result(image, createReport(snapshot, image, findings, damageByKey));
    }

    /** Returns {@code requestedId} or, if that is null, the only cluster in the bucket. */
    public static UUID selectCluster(MetadataBucket bucket, @Nullable UUID requestedId)
            throws IOException, InterruptedException {
        List<UUID> clusterIds = RetryingStore.retryCall(bucket::listClusterIds);
        if (clusterIds.isEmpty()) {
            throw new IOException(
                    "The bucket holds no metadata snapshot under the prefix " + MetadataBucket.KEY_PREFIX);
        }
        if (requestedId == null && clusterIds.size() > 1) {
            throw new IOException(
                    "The bucket holds the clusters %s; select one with --cluster-id, or on a reader with metadata.cluster.id"
                            .formatted(clusterIds));
        }
        if (requestedId != null && !clusterIds.contains(requestedId)) {
            throw new IOException(
                    "The bucket holds the clusters %s, but not clusterId=%s".formatted(clusterIds, requestedId));
        }
        return requestedId == null ? clusterIds.getFirst() : requestedId;
    }

    private static RestoreReport createReport(
            MetadataImage snapshot,
            MetadataImage image,
            SegmentSearch.Findings findings,
            SortedMap<String, String> damageByKey) {
        long adoptedCount = 0;
        long unreachableCount = 0;
        for (Map.Entry<PartitionId, List<RemoteSegment>> found :
                findings.segments().entrySet()) {

            Partition snapshotPartition = snapshot.getPartition(found.getKey());
            if (snapshotPartition != null) {
                RemoteLog restoredLog = Objects.requireNonNull(image.getPartition(found.getKey()))
                        .remoteLog();
                adoptedCount += restoredLog.segments().size()
                        - snapshotPartition.remoteLog().segments().size();
                unreachableCount += restoredLog.detachedSegments().size();
            }
        }
        return new RestoreReport(
                image.clusterId(),
                image.generation(),
                snapshot.clusterTimeMs(),
                image.topics().size(),
                image.topics().values().stream()
                        .mapToInt(topic -> topic.partitions().size())
                        .sum(),
                adoptedCount,
                unreachableCount,
                findings.foreignObjectCount(),
                damageByKey,
                findings.missingKeys());
    }
}
